//! Without a `business_time_zone`, dates and times are read in UTC. That is a guess wherever the bank is elsewhere.

use std::ops::RangeInclusive;

use jiff::tz::{Offset, TimeZone};

use crate::{BusinessTimeZone, Directory, ParseOptions, Reason, Rejection, SettlementWindow};

/// The countries and territories of ISO 3166 in which every day begins after that of UTC.
const WESTERN_COUNTRIES: &str = "AG AI AR AS AW BB BL BM BO BQ BR BS BZ CA CK CL CO CR CU CV CW DM DO EC FK GD GF \
    GL GP GS GT GY HN HT JM KN KY LC MF MQ MS MX NI NU PA PE PF PM PN PR PY SR SV SX TC TT US UY VC VE VG VI";
/// No bank's day begins later.
const WESTERNMOST_BANK_OFFSET: Offset = Offset::constant(-11);

/// The settlement window of a file in each zone that may be its bank's, with the evidence for that zone.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ZoneReadings(Vec<(&'static str, RangeInclusive<u64>)>);

impl ZoneReadings {
    /// `creation_zone` has the offset of `CreDtTm`. `read_window` returns `None` for times that are invalid in a zone.
    pub(crate) fn collect(
        options: &ParseOptions,
        directory: &Directory,
        creation_zone: Option<BusinessTimeZone>,
        read_window: impl Fn(&BusinessTimeZone) -> Option<SettlementWindow>,
    ) -> Self {
        if options.business_time_zone.is_configured() {
            return Self::default();
        }
        let is_western = directory.get_own_bank().is_some_and(|bank| {
            WESTERN_COUNTRIES.split(' ').any(|code| bank.as_bytes().get(4..6) == Some(code.as_bytes()))
        });
        let zones = [
            ("the offset of CreDtTm", creation_zone),
            ("this host's time zone", options.host_time_zone.clone()),
            (
                "the country of the bank's BIC",
                is_western.then(|| BusinessTimeZone(TimeZone::fixed(WESTERNMOST_BANK_OFFSET))),
            ),
        ];
        let read = |(evidence, zone): (_, Option<BusinessTimeZone>)| {
            let window = read_window(&zone?)?;
            Some((evidence, window.get_earliest_ms()..=window.get_latest_ms()))
        };
        Self(zones.into_iter().filter_map(read).collect())
    }

    /// Refuses a file that arrives at `time_ms`, if `window` would pay it at a time that another reading forbids,
    /// or would call it late while another reading still allows it.
    pub fn check_window(&self, window: &SettlementWindow, time_ms: u64) -> Result<(), Rejection> {
        let due_ms = time_ms.max(window.get_earliest_ms());
        let is_payable = due_ms <= window.get_latest_ms();
        let contradicts = |period_ms: &RangeInclusive<u64>| match is_payable {
            true => !period_ms.contains(&due_ms),
            false => due_ms <= *period_ms.end(),
        };
        self.0.iter().find(|(_, period_ms)| contradicts(period_ms)).map_or(Ok(()), |(evidence, _)| {
            Err(Reason::InconsistentTimes.with(format!(
                "the file is due at another time in UTC than by {evidence}; set business_time_zone in \
                 client.toml, if only to UTC"
            )))
        })
    }
}
