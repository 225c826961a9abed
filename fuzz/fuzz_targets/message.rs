#![no_main]

use meridel_fuzz::{LEDGERS, decode_canonical};
use meridel_replica::Message;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Some(message) = decode_canonical::<Message>(bytes) else { return };
    for epoch in LEDGERS.iter().map(|ledger| &ledger.epochs[0]) {
        match &message {
            Message::Certificate(certificate) if epoch.membership.verify_certificate(certificate).is_ok() => {
                assert_eq!(*certificate, epoch.certificate);
            }
            Message::SyncResponse(response) => {
                response.pages.iter().for_each(|page| _ = page.verify_inclusion());
                // The corpus has no signed timeout.
                assert!(
                    response
                        .timeout_certificate
                        .iter()
                        .all(|timeout_certificate| epoch.membership.verify_timeout_certificate(timeout_certificate).is_err())
                );
            }
            _ => {}
        }
    }
});
