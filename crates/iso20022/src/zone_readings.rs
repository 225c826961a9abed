//! Without a `business_time_zone`, dates and times are read in UTC. That is a guess wherever the bank is elsewhere.

use std::ops::RangeInclusive;

use jiff::tz::{Offset, TimeZone};
use meridel_types::BankId;

use crate::{BusinessTimeZone, Directory, ParseOptions, Reason, Rejection, SettlementWindow};

/// The countries and territories of ISO 3166 in which every day begins after that of UTC.
const WESTERN_COUNTRIES: &str = "AG AI AR AS AW BB BL BM BO BQ BR BS BZ CA CK CL CO CR CU CV CW DM DO EC FK GD GF \
    GL GP GS GT GY HN HT JM KN KY LC MF MQ MS MX NI NU PA PE PF PM PN PR PY SR SV SX TC TT US UY VC VE VG VI";
/// A zone with the rules of the easternmost one of each country that is over three hours ahead of UTC. Nearer
/// banks may well use UTC, and would be refused each night. See journal/bugs/value-date-without-zone.md.
const EASTERN_COUNTRIES: [(&str, &str); 19] = [
    ("Asia/Tehran", "IR"),
    ("Asia/Dubai", "AE AM AZ GE MU OM RE SC"),
    ("Asia/Kabul", "AF"),
    ("Asia/Karachi", "KZ MV PK TF TJ TM UZ"),
    ("Asia/Kolkata", "IN LK"),
    ("Asia/Kathmandu", "NP"),
    ("Asia/Dhaka", "BD BT IO KG"),
    ("Asia/Yangon", "CC MM"),
    ("Asia/Bangkok", "CX KH LA TH VN"),
    ("Asia/Singapore", "BN CN HK MN MO MY PH SG TW"),
    ("Asia/Tokyo", "ID JP KP KR PW TL"),
    ("Pacific/Guam", "GU MP"),
    ("Australia/Lord_Howe", "AU"),
    ("Pacific/Noumea", "FM NC PG SB VU"),
    ("Pacific/Norfolk", "NF"),
    ("Pacific/Fiji", "FJ MH NR RU TV UM WF"),
    ("Pacific/Apia", "TK TO WS"),
    ("Pacific/Chatham", "NZ"),
    ("Pacific/Kiritimati", "KI"),
];
/// No bank's day begins later.
const WESTERNMOST_BANK_OFFSET: Offset = Offset::constant(-11);

/// Returns the zone of the country of `bank` that can be furthest from UTC.
fn find_country_zone(bank: BankId) -> Option<BusinessTimeZone> {
    let has_country =
        |codes: &str| codes.split(' ').any(|code| bank.as_bytes().get(4..6) == Some(code.as_bytes()));
    if has_country(WESTERN_COUNTRIES) {
        return Some(BusinessTimeZone(TimeZone::fixed(WESTERNMOST_BANK_OFFSET)));
    }
    EASTERN_COUNTRIES.iter().find(|(_, codes)| has_country(codes))?.0.parse().ok()
}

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
        let zones = [
            ("the offset of CreDtTm", creation_zone),
            ("this host's time zone", options.host_time_zone.clone()),
            ("the country of the bank's BIC", directory.get_own_bank().and_then(find_country_zone)),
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_listed_country_has_a_known_zone() {
        for (name, codes) in EASTERN_COUNTRIES {
            for code in codes.split(' ') {
                let zone = find_country_zone(format!("AAAA{code}22").parse().unwrap());
                assert_eq!(zone.map(|zone| zone.to_string()).as_deref(), Some(name), "{code}");
            }
        }
    }
}
