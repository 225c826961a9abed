//! Value dates and settlement times.

use meridel_iso20022::{
    BusinessTimeZone, Directory, ParseOptions, PaymentFile, Reason, Rejection, parse_payment_file,
};
use meridel_types::{BankId, Batch, Hash};

use crate::{PACS009, assert_rejected, insert_elements, parse_xml};

const VALUE_DATE: &str = "<IntrBkSttlmDt>2027-01-11</IntrBkSttlmDt>";

fn parse_ms(text: &str) -> u64 {
    text.parse::<jiff::Timestamp>().unwrap().as_millisecond() as u64
}

fn parse_in_zone(text: &str, zone: &str) -> Result<PaymentFile, Rejection> {
    let options = ParseOptions { business_time_zone: zone.parse().unwrap(), ..ParseOptions::default() };
    parse_payment_file(text.as_bytes(), &options, &Directory::without_ledger())
}

fn build_batch(file: &PaymentFile) -> Batch {
    file.build_batch(Hash([1; 32]), BankId::from_devnet_index(0), u64::MAX).unwrap()
}

/// Checks both sides of both limits, and that the batch carries them to the ledger.
#[track_caller]
fn assert_window(file: &PaymentFile, earliest: &str, latest: &str, late_code: &str) {
    let (earliest_ms, latest_ms) = (parse_ms(earliest), parse_ms(latest));
    let get_code = |time_ms| file.window.check_time(time_ms).err().map(|error| error.reason.get_iso_code());
    assert_eq!(
        [earliest_ms - 1, earliest_ms, latest_ms, latest_ms + 1].map(get_code),
        [Some("DT04"), None, None, Some(late_code)],
        "{:?}",
        file.window
    );
    let batch = build_batch(file);
    assert_eq!((batch.not_before_ms, batch.expires_at_ms), (Some(earliest_ms), latest_ms));
    assert!([earliest_ms, latest_ms].iter().all(|time_ms| batch.get_window_ms().contains(time_ms)));
}

fn build_time_request(times: &str) -> String {
    insert_elements(VALUE_DATE, &format!("<SttlmTmReq>{times}</SttlmTmReq>"))
}

#[test]
fn a_file_without_dates_or_times_has_no_limit() {
    let file = parse_xml(PACS009).unwrap();
    assert_eq!([0, u64::MAX].map(|time_ms| file.window.check_time(time_ms)), [Ok(()), Ok(())]);
    assert_eq!((build_batch(&file).not_before_ms, build_batch(&file).expires_at_ms), (None, u64::MAX));
}

#[test]
fn a_value_date_is_one_day_in_the_business_time_zone() {
    for (zone, date, earliest, latest) in [
        ("UTC", "2027-01-11", "2027-01-11T00:00Z", "2027-01-11T23:59:59.999Z"),
        ("Asia/Tokyo", "2027-01-11", "2027-01-10T15:00Z", "2027-01-11T14:59:59.999Z"),
        // The last date that the window of CreDtTm covers, and the first that it does not.
        ("Etc/GMT+12", "2027-01-12", "2027-01-12T12:00Z", "2027-01-13T11:59:59.999Z"),
        ("Etc/GMT+12", "2027-01-13", "2027-01-13T12:00Z", "2027-01-14T11:59:59.999Z"),
        ("Europe/Berlin", "2027-03-28", "2027-03-27T23:00Z", "2027-03-28T21:59:59.999Z"),
        ("Pacific/Kiritimati", "2028-01-01", "2027-12-31T10:00Z", "2028-01-01T09:59:59.999Z"),
    ] {
        let element = format!("<IntrBkSttlmDt>{date}</IntrBkSttlmDt>");
        let mut texts = vec![
            insert_elements(&element, ""),
            insert_elements("", &element.replace("</", "+01:00</")),
            insert_elements(&element, &element),
        ];
        texts.extend(["value_date", "Settlement Date", "executionDate", "Valuta"].map(|name| {
            format!("creditor,currency,amount,batch_id,date,{name}\nB002ZZT0,EUR,1,b,2027-01-08,{date}\n")
        }));
        for text in texts {
            assert_window(&parse_in_zone(&text, zone).unwrap(), earliest, latest, "DT05");
        }
    }
    assert!("Europe/Atlantis".parse::<BusinessTimeZone>().unwrap_err().contains("IANA name"));
}

#[test]
fn a_near_value_date_leaves_the_content_of_the_batch_unchanged() {
    let [plain, dated] =
        ["", VALUE_DATE].map(|date| build_batch(&parse_xml(insert_elements(date, "")).unwrap()));
    assert_eq!((plain.date, plain.transfers), (dated.date, dated.transfers));
}

#[test]
fn every_time_request_narrows_the_value_date() {
    for (times, earliest, latest) in [
        ("<FrTm>09:30:00Z</FrTm><RjctTm>17:00:00+01:00</RjctTm>", "09:30", "16:00"),
        ("<FrTm>04:00:00.5-05:00</FrTm><TillTm>12:00:00Z</TillTm>", "09:00:00.5", "12:00"),
        ("<TillTm>14:00:00Z</TillTm><RjctTm>15:00:00Z</RjctTm>", "05:00", "14:00"),
        // Without an offset, these are in the business time zone, and CLSTm is in CET.
        ("<FrTm>08:00:00</FrTm><RjctTm>10:00:00</RjctTm>", "13:00", "15:00"),
        ("<CLSTm>10:00:00</CLSTm>", "05:00", "09:00"),
    ] {
        let file = parse_in_zone(&build_time_request(times), "America/New_York").unwrap();
        assert_window(&file, &format!("2027-01-11T{earliest}Z"), &format!("2027-01-11T{latest}Z"), "TM01");
    }
    let file = parse_xml(build_time_request("<RjctTm>24:00:00Z</RjctTm>")).unwrap();
    assert_window(&file, "2027-01-11T00:00Z", "2027-01-11T23:59:59.999Z", "DT05");
}

#[test]
fn a_time_of_day_is_the_same_instant_in_every_offset() {
    let offsets = [-12 * 60, -8 * 60, 0, 60, 5 * 60 + 45, 13 * 60, 14 * 60];
    for zone in
        ["Pacific/Auckland", "America/Los_Angeles", "Pacific/Kiritimati", "Etc/GMT+12", "Asia/Kolkata", "UTC"]
    {
        let date = "2027-01-11".parse().unwrap();
        let day_ms = zone.parse::<BusinessTimeZone>().unwrap().get_period_ms(date, date);
        for (time_ms, offset_min) in (day_ms.start + 1000..day_ms.end)
            .step_by(30 * 60_000)
            .flat_map(|time_ms| offsets.map(|offset_min| (time_ms, offset_min)))
        {
            let offset = jiff::tz::Offset::from_seconds(60 * offset_min).unwrap();
            let text = jiff::Timestamp::from_millisecond(time_ms as i64)
                .unwrap()
                .display_with_offset(offset)
                .to_string();
            let time = text.split_once('T').unwrap().1;
            for name in ["TillTm", "RjctTm", "CLSTm"] {
                let message = build_time_request(&format!("<FrTm>{time}</FrTm><{name}>{time}</{name}>"));
                let window = parse_in_zone(&message, zone).unwrap().window;
                assert_eq!([window.get_earliest_ms(), window.get_latest_ms()], [time_ms; 2], "{zone} {text}");
            }
        }
    }
}

#[test]
fn a_time_of_day_lies_inside_the_value_date() {
    for (zone, date, times, earliest, latest, late_code) in [
        ("Pacific/Auckland", "01-11", "<RjctTm>21:00:00Z</RjctTm>", "01-10T11:00", "01-10T21:00", "TM01"),
        (
            "Pacific/Auckland",
            "01-11",
            "<FrTm>20:00:00Z</FrTm><TillTm>04:00:00Z</TillTm>",
            "01-10T20:00",
            "01-11T04:00",
            "TM01",
        ),
        ("America/Los_Angeles", "01-11", "<RjctTm>01:00:00Z</RjctTm>", "01-11T08:00", "01-12T01:00", "TM01"),
        // The bank's midnight starts or ends the day.
        (
            "America/Los_Angeles",
            "01-11",
            "<FrTm>08:00:00Z</FrTm><RjctTm>08:00:00Z</RjctTm>",
            "01-11T08:00",
            "01-12T07:59:59.999",
            "DT05",
        ),
        // A day of 25 hours has 22:30 UTC twice, but 23:30 in the bank's own offset once.
        ("Europe/Berlin", "10-31", "<RjctTm>22:30:00Z</RjctTm>", "10-30T22:00", "10-30T22:30", "TM01"),
        ("Europe/Berlin", "10-31", "<FrTm>22:30:00Z</FrTm>", "10-31T22:30", "10-31T22:59:59.999", "DT05"),
        ("Europe/Berlin", "10-31", "<RjctTm>23:30:00+01:00</RjctTm>", "10-30T22:00", "10-31T22:30", "TM01"),
        // A day of 23 hours does not have it.
        ("Europe/Berlin", "03-28", "<RjctTm>22:30:00Z</RjctTm>", "03-27T23:00", "03-28T21:59:59.999", "DT05"),
    ] {
        let file = parse_in_zone(&build_time_request(times).replace("01-11", date), zone).unwrap();
        assert_window(&file, &format!("2027-{earliest}Z"), &format!("2027-{latest}Z"), late_code);
    }
}

#[test]
fn a_time_without_a_value_date_is_on_the_business_day_of_creation() {
    let message = insert_elements("", "<SttlmTmReq><FrTm>22:00:00Z</FrTm></SttlmTmReq>");
    for (zone, creation_time, latest) in [
        ("UTC", "2027-01-08T09:00:00Z", "2027-01-08T23:59:59.999Z"),
        ("Pacific/Auckland", "2027-01-08T21:00:00Z", "2027-01-09T10:59:59.999Z"),
        ("Pacific/Auckland", "2027-01-09T10:00:00+13:00", "2027-01-09T10:59:59.999Z"),
        ("Pacific/Auckland", "2027-01-09T10:00:00", "2027-01-09T10:59:59.999Z"),
        ("America/Los_Angeles", "2027-01-09T01:00:00Z", "2027-01-09T07:59:59.999Z"),
    ] {
        let message = crate::replace_first(&message, "2027-01-08T23:30:00-05:00", creation_time);
        let file = parse_in_zone(&message, zone).unwrap();
        assert_window(&file, "2027-01-08T22:00Z", latest, "DT05");
        assert_eq!(file.date.to_string(), creation_time[..10]);
    }
}

#[test]
fn a_repeated_local_time_must_hold_in_both_readings() {
    let message =
        build_time_request("<FrTm>02:30:00</FrTm><RjctTm>05:00:00</RjctTm>").replace("01-11", "10-31");
    let file = parse_in_zone(&message, "Europe/Berlin").unwrap();
    assert_window(&file, "2027-10-31T01:30Z", "2027-10-31T04:00Z", "TM01");
}

#[test]
fn an_expiry_applies_at_each_level() {
    let expiry = "<XpryDtTm>2027-01-11T10:00:00+01:00</XpryDtTm>";
    for message in [
        insert_elements(&format!("{expiry}{VALUE_DATE}"), ""),
        insert_elements(VALUE_DATE, expiry),
        insert_elements(VALUE_DATE, &format!("<AddtlDtTm>{expiry}</AddtlDtTm>")),
    ] {
        assert_window(&parse_xml(message).unwrap(), "2027-01-11T00:00Z", "2027-01-11T09:00Z", "TM01");
    }
    let file = parse_xml(insert_elements("<XpryDtTm>9999-12-31T23:59:59Z</XpryDtTm>", "")).unwrap();
    assert_eq!(file.window.check_time(parse_ms("2100-01-01T00:00Z")), Ok(()));
}

#[test]
fn the_processing_date_of_the_application_header_is_an_earliest_time() {
    let header = "<AppHdr><BizPrcgDt>2027-01-11T08:00:00Z</BizPrcgDt></AppHdr>";
    let file = parse_xml(crate::build_envelope(header, &insert_elements(VALUE_DATE, ""))).unwrap();
    assert_window(&file, "2027-01-11T08:00Z", "2027-01-11T23:59:59.999Z", "DT05");
}

#[test]
fn refuses_times_that_are_unreadable_or_that_no_time_satisfies() {
    use Reason::*;
    let csv = "creditor,currency,amount,batch_id,date,value_date\nB002ZZT0,EUR,1,b,2027-01-08,2027-01-08\n";
    for (text, reason, cause) in [
        (insert_elements("<IntrBkSttlmDt>11.01.2027</IntrBkSttlmDt>", ""), Malformed, "IntrBkSttlmDt is"),
        (
            insert_elements("<IntrBkSttlmDt>2027-01-11T18:00:00</IntrBkSttlmDt>", ""),
            Malformed,
            "IntrBkSttlmDt is",
        ),
        (insert_elements("<XpryDtTm>2027-01-11</XpryDtTm>", ""), Malformed, "XpryDtTm is"),
        (build_time_request("<FrTm>6 pm</FrTm>"), Malformed, "transaction 1: FrTm is \"6 pm\""),
        (build_time_request("<RjctTm/>"), Malformed, "RjctTm is \"\""),
        (build_time_request("<FrTm>10:00:00Z</FrTm><RjctTm>09:00:00Z</RjctTm>"), InconsistentTimes, "RjctTm"),
        (insert_elements(VALUE_DATE, &VALUE_DATE.replace("11", "12")), InconsistentTimes, "separate files"),
        (format!("{csv}B003ZZT0,EUR,1,,,2027-01-09\n"), InconsistentTimes, "row 3: value_date 2027-01-09"),
        (format!("{csv}B003ZZT0,EUR,1,,,01/09/2027\n"), Malformed, "row 3: value_date \"01/09/2027\""),
    ] {
        assert_rejected(parse_xml(text), reason, cause);
    }
}

#[test]
fn a_deadline_of_midnight_ends_the_day_in_every_spelling() {
    for (zone, date, times, latest) in [
        ("UTC", "01-11", ["00:00:00", "00:00:00Z", "01:00:00+01:00"], "01-11T23:59:59.999"),
        ("Europe/Berlin", "03-28", ["00:00:00", "00:00:00+01:00", "23:00:00Z"], "03-28T21:59:59.999"),
    ] {
        for time in times {
            let message = build_time_request(&format!("<RjctTm>{time}</RjctTm>")).replace("01-11", date);
            let window = parse_in_zone(&message, zone).unwrap().window;
            assert_eq!(window.get_latest_ms(), parse_ms(&format!("2027-{latest}Z")), "{zone} {time}");
        }
    }
}

#[test]
fn without_a_configured_zone_no_time_moves_to_another_date() {
    for times in [
        "<FrTm>23:00:00-05:00</FrTm>",
        "<FrTm>19:00:00-05:00</FrTm>",
        "<RjctTm>23:00:00-05:00</RjctTm>",
        "<RjctTm>08:00:00+09:00</RjctTm>",
        "<RjctTm>09:00:00+09:00</RjctTm>",
        "<RjctTm>00:00:00Z</RjctTm>",
        "<CLSTm>01:00:00</CLSTm>",
    ] {
        let message = build_time_request(times);
        assert_rejected(parse_xml(&message), Reason::InconsistentTimes, "business_time_zone");
        parse_in_zone(&message, "UTC").unwrap();
    }
    let file = parse_xml(build_time_request("<FrTm>09:00:00+09:00</FrTm><RjctTm>18:00:00-05:00</RjctTm>"));
    assert_window(&file.unwrap(), "2027-01-11T00:00Z", "2027-01-11T23:00Z", "TM01");
    let file = parse_xml(build_time_request("<RjctTm>00:00:00</RjctTm>"));
    assert_window(&file.unwrap(), "2027-01-11T00:00Z", "2027-01-11T23:59:59.999Z", "DT05");
}

#[test]
fn refuses_an_earliest_time_after_the_last_date_of_the_ledger() {
    let parse = |time: &str| {
        parse_xml(crate::build_envelope(&format!("<AppHdr><BizPrcgDt>{time}</BizPrcgDt></AppHdr>"), PACS009))
    };
    for time in ["9999-12-31T23:59:59Z", "9999-12-31T00:00:00Z", "2149-06-07T00:00:00Z"] {
        assert_rejected(parse(time), Reason::InconsistentTimes, "BizPrcgDt");
    }
    parse("2149-06-06T00:00:00Z").unwrap();
}

#[test]
fn the_latest_time_in_any_zone_is_that_of_the_last_zone() {
    let offsets = (-14..=12).map(|hours| format!("Etc/GMT{hours:+}"));
    let zones = Vec::from_iter(offsets.chain(["Asia/Kathmandu".into(), "Asia/Kolkata".into()]));
    let creation_time = PACS009.split("<CreDtTm>").nth(1).unwrap().split('<').next().unwrap();
    for creation in ["00:00:00Z", "11:10:00Z", "18:20:00Z", "18:40:00Z", "09:00:00"] {
        for deadline in ["00:00:00", "09:00:00", "00:00:00Z", "12:00:20Z", "18:25:00Z", "23:00:00-05:00"] {
            for value_date in ["", VALUE_DATE] {
                let times = format!("<SttlmTmReq><RjctTm>{deadline}</RjctTm></SttlmTmReq>");
                let text = insert_elements(value_date, &times)
                    .replace(creation_time, &format!("2027-01-08T{creation}"));
                let windows =
                    Vec::from_iter(zones.iter().map(|zone| parse_in_zone(&text, zone).unwrap().window));
                let expected_ms = windows.iter().map(|window| window.get_latest_ms()).max();
                for window in windows {
                    assert_eq!(
                        window.latest_in_any_zone_ms, expected_ms,
                        "{creation} {deadline} {value_date}"
                    );
                }
            }
        }
    }
}
