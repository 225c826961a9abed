//! A bank's business days.

use std::{
    fmt,
    ops::{Range, RangeInclusive},
    str::FromStr,
};

use jiff::{
    Timestamp, civil,
    tz::{Offset, TimeZone, TimeZoneDatabase},
};
use meridel_types::{DAY_MS, Date};
use serde::{Deserialize, Serialize};

use crate::{rejection::quote_excerpt, xml_writer::convert_time};

/// The time zone of a bank's value dates and statements, and of its times without a UTC offset. The default is UTC.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct BusinessTimeZone(pub(crate) TimeZone);

impl Default for BusinessTimeZone {
    fn default() -> Self {
        // It behaves like UTC, and differs from a configured UTC.
        Self(TimeZone::unknown())
    }
}

impl FromStr for BusinessTimeZone {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        // The host's database may be older or lack names, and a day must be the same on every host.
        TimeZoneDatabase::bundled().get(name).ok().filter(|zone| !zone.is_unknown()).map(Self).ok_or_else(
            || {
                format!(
                    "the time zone is {}, expected an IANA name such as Europe/Berlin",
                    quote_excerpt(name)
                )
            },
        )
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
    /// Returns the zone of `TZ` or `/etc/localtime`, unless it is UTC, which says nothing about a server's bank.
    pub fn find_host_zone() -> Option<Self> {
        let zone = TimeZone::try_system().ok()?;
        let zone = zone.iana_name().and_then(|name| name.parse().ok()).unwrap_or(Self(zone));
        let now = Timestamp::now();
        (zone.0.to_offset(now) != Offset::UTC || zone.0.following(now).next().is_some()).then_some(zone)
    }

    pub fn has_iana_name(&self) -> bool {
        self.0.iana_name().is_some()
    }

    /// Returns the Unix times from the start of `first_date` to the end of `last_date`.
    pub fn get_period_ms(&self, first_date: Date, last_date: Date) -> Range<u64> {
        let get_start_ms = |date: civil::Date| {
            let start = date.to_zoned(self.0.clone()).expect("a Date is far inside the range of jiff");
            convert_to_ms(start.timestamp())
        };
        let end_date = convert_date(last_date).saturating_add(jiff::Span::new().days(1));
        get_start_ms(convert_date(first_date))..get_start_ms(end_date)
    }

    /// Returns the business day of a Unix time.
    pub fn get_date(&self, time_ms: u64) -> Date {
        let offset_ms = 1000 * i64::from(self.get_offset(time_ms).seconds());
        Date::from_unix_ms(time_ms.saturating_add_signed(offset_ms))
    }

    pub fn get_offset_minutes(&self, time_ms: u64) -> i16 {
        (self.get_offset(time_ms).seconds() / 60) as i16
    }

    /// Returns the UTC offset in minutes that gives the longest start of `period_ms` its business days.
    pub fn select_offset_minutes(&self, period_ms: RangeInclusive<u64>) -> i16 {
        let (start_ms, date) = (*period_ms.start(), self.get_date(*period_ms.start()));
        let midnight_ms = self.get_period_ms(date, date).end;
        let compute_minutes = |local_ms: u64, time_ms: u64| (local_ms as i64 - time_ms as i64) / 60_000;
        let (minutes, midnight_minutes) =
            (self.get_offset_minutes(start_ms), compute_minutes(date.get_start_ms() + DAY_MS, midnight_ms));
        if self.get_offset_minutes(*period_ms.end()) == minutes && *period_ms.end() < midnight_ms {
            return minutes;
        }
        // In the first hour of a day of 25, midnight's offset would give the start the previous date.
        midnight_minutes.max(compute_minutes(date.get_start_ms(), start_ms / 60_000 * 60_000)) as i16
    }

    /// Returns the last time of `period_ms` up to which the UTC offset `minutes` gives every time its business day.
    pub fn find_last_matching_ms(&self, minutes: i16, period_ms: RangeInclusive<u64>) -> u64 {
        let (first_date, last_date) = (self.get_date(*period_ms.start()), self.get_date(*period_ms.end()));
        let find_mismatch_ms = |date: Date| {
            let offset_end_ms =
                (date.get_start_ms() + DAY_MS).saturating_add_signed(-60_000 * i64::from(minutes));
            let end_ms = self.get_period_ms(date, date).end;
            (offset_end_ms != end_ms).then(|| offset_end_ms.min(end_ms) - 1)
        };
        let mismatch_ms = (first_date.0..=last_date.0).map(Date).find_map(find_mismatch_ms);
        mismatch_ms.unwrap_or(u64::MAX).min(*period_ms.end())
    }

    pub(crate) fn is_configured(&self) -> bool {
        !self.0.is_unknown()
    }

    pub(crate) fn get_offset(&self, time_ms: u64) -> Offset {
        self.0.to_offset(convert_time(time_ms))
    }
}

fn convert_date(date: Date) -> civil::Date {
    civil::date(1970, 1, 1).saturating_add(jiff::Span::new().days(date.0))
}

/// Returns Unix time, or zero for an earlier time.
pub(crate) fn convert_to_ms(time: Timestamp) -> u64 {
    time.as_millisecond().try_into().unwrap_or(0)
}
