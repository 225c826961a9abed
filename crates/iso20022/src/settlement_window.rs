//! The ledger times at which a file allows its batch to settle.

use std::{fmt, str::FromStr};

use jiff::{Timestamp, civil, tz::TimeZone};
use meridel_types::{DAY_MS, Date};
use serde::{Deserialize, Serialize};

use crate::{Reason, Rejection, rejection::quote_excerpt, xml_writer::format_time};

/// The time zone of a bank's value dates, and of its times without a UTC offset. The default is UTC.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct BusinessTimeZone(pub(crate) TimeZone);

impl Default for BusinessTimeZone {
    fn default() -> Self {
        Self(TimeZone::UTC)
    }
}

impl FromStr for BusinessTimeZone {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        TimeZone::get(name).ok().filter(|zone| !zone.is_unknown()).map(Self).ok_or_else(|| {
            format!("the time zone is {}, expected an IANA name such as Europe/Berlin", quote_excerpt(name))
        })
    }
}

impl fmt::Display for BusinessTimeZone {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.0.iana_name().unwrap_or("UTC"))
    }
}

impl TryFrom<String> for BusinessTimeZone {
    type Error = String;

    fn try_from(name: String) -> Result<Self, String> {
        name.parse()
    }
}

impl From<BusinessTimeZone> for String {
    fn from(zone: BusinessTimeZone) -> Self {
        zone.to_string()
    }
}

impl BusinessTimeZone {
    /// Returns the first and the last millisecond of `date`.
    fn get_day_bounds_ms(&self, date: Date) -> (u64, u64) {
        let get_start_ms = |date: civil::Date| {
            let start = date.to_zoned(self.0.clone()).expect("a Date is far inside the range of jiff");
            convert_to_ms(start.timestamp())
        };
        let day = convert_date(date);
        (get_start_ms(day), get_start_ms(day.saturating_add(jiff::Span::new().days(1))).saturating_sub(1))
    }
}

pub(crate) fn convert_date(date: Date) -> civil::Date {
    civil::date(1970, 1, 1).saturating_add(jiff::Span::new().days(date.0))
}

/// Returns Unix time, or zero for an earlier time.
pub(crate) fn convert_to_ms(time: Timestamp) -> u64 {
    time.as_millisecond().try_into().unwrap_or(0)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct TimeLimit {
    time_ms: u64,
    /// The field that states the limit, with its value.
    source: String,
}

/// The intersection of every date and time limit in a file. The default has no limit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SettlementWindow {
    /// `IntrBkSttlmDt`, or the CSV column `value_date`.
    pub value_date: Option<Date>,
    earliest: Option<TimeLimit>,
    latest: Option<TimeLimit>,
    /// Whether `latest` is the end of a day, and not a time of day.
    ends_with_day: bool,
}

impl SettlementWindow {
    pub fn from_value_date(date: Date, zone: &BusinessTimeZone) -> Self {
        let mut window = Self::default();
        window.add_value_date(date, zone, "value_date");
        window
    }

    pub fn is_unrestricted(&self) -> bool {
        *self == Self::default()
    }

    /// Returns the `not_before_ms` with which the batch must be signed.
    pub fn get_earliest_ms(&self) -> u64 {
        self.earliest.as_ref().map_or(0, |limit| limit.time_ms)
    }

    /// Returns the largest `expires_at_ms` with which the batch may be signed.
    pub fn get_latest_ms(&self) -> u64 {
        self.latest.as_ref().map_or(u64::MAX, |limit| limit.time_ms)
    }

    /// Refuses a new payment outside the window. `Reason::FutureSettlementDate` means that it is early.
    pub fn check_time(&self, ledger_time_ms: u64) -> Result<(), Rejection> {
        let reject = |reason: Reason, limit: &TimeLimit, direction: &str| {
            Err(reason.with(format!(
                "{} allows settlement {direction} {}, but ledger time is {}",
                limit.source,
                format_time(limit.time_ms),
                format_time(ledger_time_ms)
            )))
        };
        match (&self.earliest, &self.latest) {
            (_, Some(limit)) if ledger_time_ms > limit.time_ms => {
                let reason = if self.ends_with_day { Reason::PastSettlementDate } else { Reason::Expired };
                reject(reason, limit, "until")
            }
            (Some(limit), _) if ledger_time_ms < limit.time_ms => {
                reject(Reason::FutureSettlementDate, limit, "from")
            }
            _ => Ok(()),
        }
    }

    /// Refuses limits that no time satisfies, such as two value dates.
    pub(crate) fn check_consistency(&self) -> Result<(), Rejection> {
        match (&self.earliest, &self.latest) {
            (Some(earliest), Some(latest)) if earliest.time_ms > latest.time_ms => {
                Err(Reason::InconsistentTimes.with(format!(
                    "{} allows settlement from {}, but {} only until {}; a file settles at one time, \
                     so put payments with other dates or times in separate files",
                    earliest.source,
                    format_time(earliest.time_ms),
                    latest.source,
                    format_time(latest.time_ms)
                )))
            }
            _ => Ok(()),
        }
    }

    /// Returns `stated_date`, unless the ledger would stop ordering a batch of that date before the
    /// day of settlement ends in every time zone.
    pub(crate) fn select_batch_date(&self, stated_date: Date) -> Date {
        const MAX_LEAD_MS: u64 = 4 * DAY_MS;
        let settlement_date = self.value_date.unwrap_or(Date::from_unix_ms(self.get_earliest_ms()));
        let is_beyond_window = settlement_date.get_start_ms() > stated_date.get_start_ms() + MAX_LEAD_MS;
        if is_beyond_window { settlement_date } else { stated_date }
    }

    pub(crate) fn restrict_earliest(&mut self, time_ms: u64, source: impl fmt::Display) {
        if time_ms > self.get_earliest_ms() {
            self.earliest = Some(TimeLimit { time_ms, source: source.to_string() });
        }
    }

    pub(crate) fn restrict_latest(&mut self, time_ms: u64, source: impl fmt::Display) {
        if time_ms < self.get_latest_ms() {
            self.latest = Some(TimeLimit { time_ms, source: source.to_string() });
            self.ends_with_day = false;
        }
    }

    pub(crate) fn restrict_to_day(&mut self, date: Date, zone: &BusinessTimeZone, field_name: &str) {
        let (first_ms, last_ms) = zone.get_day_bounds_ms(date);
        let ends_with_day = self.ends_with_day || last_ms < self.get_latest_ms();
        self.restrict_earliest(first_ms, format_args!("{field_name} {date} ({zone})"));
        self.restrict_latest(last_ms, format_args!("{field_name} {date} ({zone})"));
        self.ends_with_day = ends_with_day;
    }

    pub(crate) fn add_value_date(&mut self, date: Date, zone: &BusinessTimeZone, field_name: &str) {
        self.value_date = Some(date);
        self.restrict_to_day(date, zone, field_name);
    }
}
