//! Debit and credit notifications as camt.054.

use std::{collections::BTreeMap, io};

use meridel_types::{BankId, Currency, Hash};

use crate::{
    BusinessTimeZone, Movement,
    camt053::{AccountFormat, VERSION_8, format_time_in_seconds, write_account},
    statement::build_input_error,
    xml_writer::XmlWriter,
};

/// Returns a camt.054.001.08 message with one notification for each currency, or `None` without
/// movements, which the schema cannot express. Equal movements yield equal bytes, and each entry
/// equals that of the statement.
pub fn format_notification(
    chain_id: Hash,
    bank: BankId,
    find_exponent: impl Fn(Currency) -> Option<u8>,
    time_zone: &BusinessTimeZone,
    movements: &[Movement],
) -> io::Result<Option<String>> {
    let Some(last) = movements.last() else { return Ok(None) };
    let build_account = |currency| {
        let exponent = find_exponent(currency)
            .ok_or_else(|| build_input_error(format!("the ledger has no currency {currency}")))?;
        // An error for one credit would keep the feed's cursor before it forever.
        let (time_zone, enforces_digit_limits) = (time_zone.clone(), false);
        io::Result::Ok(AccountFormat { chain_id, bank, currency, exponent, time_zone, enforces_digit_limits })
    };
    let digest = Hash::digest_value("meridel/notification/1", &(chain_id, bank, movements)).to_string();
    let creation_time = format_time_in_seconds(&build_account(last.currency)?, last.time_ms);
    let mut by_currency = BTreeMap::<_, Vec<_>>::new();
    movements.iter().for_each(|movement| by_currency.entry(movement.currency).or_default().push(movement));

    let mut xml = XmlWriter::start_document("camt.054.001.08");
    xml.open_element("BkToCstmrDbtCdtNtfctn");
    xml.open_element("GrpHdr");
    xml.write_text("MsgId", &digest[..32]);
    xml.write_text("CreDtTm", &creation_time);
    xml.close_element();
    for (currency, movements) in by_currency {
        let account = build_account(currency)?;
        xml.open_element("Ntfctn");
        xml.write_text("Id", &format!("{}{currency}", &digest[..32]));
        xml.write_text("CreDtTm", &creation_time);
        write_account(&mut xml, &account);
        movements.into_iter().try_for_each(|movement| VERSION_8.write_entry(&mut xml, &account, movement))?;
        xml.close_element();
    }
    Ok(Some(xml.finish_document()))
}
