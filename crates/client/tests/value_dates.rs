//! The offset that the library signs for a batch that can wait.

use std::sync::Arc;

use meridel_client::{Client, ClientOptions, Verifier};
use meridel_iso20022::BusinessTimeZone;
use meridel_types::{Batch, DAY_MS, Date, Priority, testing::TestConsortium};

#[test]
fn a_waiting_batch_has_its_business_day_across_a_clock_change() {
    let (consortium, zone) =
        (TestConsortium::new(4, 1), "Europe/Berlin".parse::<BusinessTimeZone>().unwrap());
    let verifier = Verifier::new(Arc::clone(&consortium.genesis), None).unwrap();
    let client = Client::new(ClientOptions {
        payment_key: Some(consortium.secrets[0].payment_key.clone().into()),
        business_time_zone: zone.clone(),
        ..ClientOptions::new(verifier, consortium.secrets[0].bank)
    })
    .unwrap();
    for (date, start_minutes) in [("2099-10-25", 90), ("2099-03-29", 90), ("2099-07-01", 1420)] {
        let date: Date = date.parse().unwrap();
        let start_ms = zone.get_period_ms(date, date).start + start_minutes * 60_000;
        let batch = Batch {
            not_before_ms: Some(start_ms),
            expires_at_ms: start_ms + DAY_MS,
            queue: Some(Priority::Normal),
            ..client.build_batch("a", date, false, consortium.build_batch(0, "a", &[(1, 1)]).transfers)
        };
        let offset_ms = 60_000 * client.sign_batch(batch).unwrap().utc_offset_minutes.unwrap() as u64;
        for time_ms in (start_ms..=start_ms + DAY_MS).step_by(1_800_000) {
            assert_eq!(
                Date::from_unix_ms(time_ms + offset_ms),
                zone.get_date(time_ms),
                "{date} at {time_ms}"
            );
        }
    }
}
