//! The ledger times at which a file allows its batch to settle.

use std::{collections::BTreeSet, fmt};

use meridel_types::{DAY_MS, Date};
use serde::{Deserialize, Serialize};

use crate::{BusinessTimeZone, Reason, Rejection, xml_writer::format_time};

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
    /// Each stated time with its field, whether or not it is the limit. `None` if the window is unrestricted,
    /// or from before 0.4.0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) stated_times: Option<BTreeSet<String>>,
    /// The window of the same times in UTC, if the file states any and was read in a configured zone.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) utc_reading: Option<Box<Self>>,
    /// The last time at which a reader in any time zone settles it, if its file states times and that is known.
    #[serde(skip)]
    pub latest_in_any_zone_ms: Option<u64>,
    /// Whether it stands in for the invalid dates or times of a refused file.
    #[serde(skip)]
    pub is_unreadable: bool,
}

impl SettlementWindow {
    pub fn from_value_date(date: Date, zone: &BusinessTimeZone) -> Self {
        let mut window = Self::default();
        window.add_value_date(date, zone, "value_date");
        window
    }

    /// Returns the window that an earlier release without a configured zone gave to the same file.
    pub fn find_utc_reading(&self) -> Option<Self> {
        let whole_day = self.value_date.filter(|_| self.list_stated_times().is_empty());
        (self.utc_reading.as_deref().cloned())
            .or_else(|| Some(Self::from_value_date(whole_day?, &BusinessTimeZone::default())))
    }

    pub fn is_unrestricted(&self) -> bool {
        *self == Self::default()
    }

    /// Whether it is neither unrestricted nor one whole day, whose two limits come from one field.
    pub fn has_time_of_day(&self) -> bool {
        let [earliest, latest] = [&self.earliest, &self.latest].map(|limit| Some(&limit.as_ref()?.source));
        earliest != latest
    }

    /// Returns the times as the file states them, which are the same in every time zone.
    pub fn list_stated_times(&self) -> BTreeSet<&str> {
        let stated_times = self.stated_times.iter().flatten().map(String::as_str);
        self.list_limiting_times().into_iter().chain(stated_times).collect()
    }

    /// Whether its file may state further times, which a release before 0.4.0 did not store.
    pub fn may_lack_times(&self) -> bool {
        self.stated_times.is_none() && !self.is_unrestricted()
    }

    /// Returns the stated times that are its limits. A window from before 0.4.0 has no others.
    pub fn list_limiting_times(&self) -> BTreeSet<&str> {
        // The source of a time starts with its field and value.
        let sources =
            self.earliest.iter().chain(&self.latest).filter_map(|limit| limit.source.split(" on ").next());
        sources.filter(|source| source.split(' ').count() == 2).collect()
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
        let day_ms = zone.get_period_ms(date, date);
        let (first_ms, last_ms) = (day_ms.start, day_ms.end.saturating_sub(1));
        let ends_with_day = self.ends_with_day || last_ms < self.get_latest_ms();
        self.restrict_earliest(first_ms, format_args!("{field_name} {date} ({zone})"));
        self.restrict_latest(last_ms, format_args!("{field_name} {date} ({zone})"));
        self.ends_with_day = ends_with_day;
        self.stated_times.get_or_insert_default();
    }

    pub(crate) fn add_value_date(&mut self, date: Date, zone: &BusinessTimeZone, field_name: &str) {
        self.value_date = Some(date);
        self.restrict_to_day(date, zone, field_name);
    }
}
