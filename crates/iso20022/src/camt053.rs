//! Statements as camt.053.001.08.

use std::{
    fs::File,
    io::{self, BufReader, BufWriter, Seek, Write},
};

use meridel_types::Hash;

use crate::{
    Movement, MovementSource, StatementHeader, StatementSummary, format_amount,
    statement::build_input_error,
    xml_writer::{XmlWriter, format_time, format_transfer_reference, is_version_4},
};

const BUFFER_BYTES: usize = 256 << 10;
/// The nesting of `Ntry`: in `Document`, `BkToCstmrStmt` and `Stmt`.
const ENTRY_DEPTH: usize = 3;
const MAX_DIGIT_COUNT: usize = 18;
const MAX_DECIMAL_COUNT: usize = 5;

/// The closing balance precedes the entries in the message, so they wait in a temporary file.
pub(crate) struct CamtWriter<W> {
    header: StatementHeader,
    output: W,
    entries: BufWriter<File>,
    entry_xml: XmlWriter,
}

/// Formats the magnitude of an amount, or fails if the schema cannot represent it exactly.
fn format_magnitude(minor_units: i128, exponent: u8) -> io::Result<String> {
    let text = format_amount(minor_units.abs(), exponent);
    let (integer, fraction) = text.split_once('.').unwrap_or((&text, ""));
    let decimal_count = fraction.trim_end_matches('0').len();
    if decimal_count > MAX_DECIMAL_COUNT || integer.len() + decimal_count > MAX_DIGIT_COUNT {
        return Err(build_input_error(format!(
            "camt.053 allows {MAX_DIGIT_COUNT} digits with {MAX_DECIMAL_COUNT} decimals, \
             so it cannot represent {text}; use the CSV format"
        )));
    }
    Ok(text)
}

fn write_signed_amount(xml: &mut XmlWriter, header: &StatementHeader, amount: i64) -> io::Result<()> {
    xml.write_amount(header.currency, &format_magnitude(amount.into(), header.exponent)?);
    xml.write_text("CdtDbtInd", if amount < 0 { "DBIT" } else { "CRDT" });
    Ok(())
}

fn write_transaction_code(xml: &mut XmlWriter, [domain, family, subfamily]: [&str; 3]) {
    xml.open_element("BkTxCd/Domn");
    xml.write_text("Cd", domain);
    xml.open_element("Fmly");
    xml.write_text("Cd", family);
    xml.write_text("SubFmlyCd", subfamily);
    xml.close_element();
    xml.close_element();
}

fn write_source(xml: &mut XmlWriter, movement: &Movement) {
    let is_debit = movement.amount < 0;
    match &movement.source {
        MovementSource::Transfer { debtor, creditor, batch_id, transfer_index, reference, uetr, .. } => {
            let ledger_reference = format_transfer_reference(movement.position, *transfer_index);
            xml.write_text("AcctSvcrRef", &ledger_reference);
            write_transaction_code(xml, ["PMNT", if is_debit { "ICDT" } else { "RCDT" }, "FICT"]);
            xml.open_element("NtryDtls/TxDtls");
            xml.open_element("Refs");
            xml.write_identifier("MsgId", Some(batch_id));
            xml.write_identifier("EndToEndId", reference.as_deref());
            xml.write_uetr("UETR", *uetr);
            xml.write_text("ClrSysRef", &ledger_reference);
            xml.close_element();
            xml.open_element("RltdAgts");
            xml.write_agent("InstgAgt", *debtor);
            xml.write_agent("InstdAgt", *creditor);
            xml.close_element();
            xml.write_text("RmtInf/Ustrd", reference.as_deref().unwrap_or_default());
            if let Some(uetr) = uetr.filter(|uetr| !is_version_4(uetr)) {
                xml.write_text("AddtlTxInf", &format!("UETR {uetr}"));
            }
            xml.close_element();
        }
        MovementSource::Funding { note, .. } => {
            xml.write_text("AcctSvcrRef", &movement.position.to_string());
            write_transaction_code(xml, ["ACMT", if is_debit { "MDOP" } else { "MCOP" }, "OTHR"]);
            xml.write_text("AddtlNtryInf", note);
        }
    }
}

fn write_account(xml: &mut XmlWriter, header: &StatementHeader) {
    xml.open_element("Acct");
    xml.write_text("Id/Othr/Id", &format!("{}-{}", header.bank, header.currency));
    xml.write_text("Ccy", &header.currency.to_string());
    xml.write_text("Ownr/Id/OrgId/Othr/Id", &header.bank.to_string());
    xml.close_element();
}

fn write_totals(xml: &mut XmlWriter, summary: &StatementSummary, exponent: u8) {
    xml.open_element("TxsSummry");
    xml.write_text("TtlNtries/NbOfNtries", &(summary.credit_count + summary.debit_count).to_string());
    for (name, count, sum) in [
        ("TtlCdtNtries", summary.credit_count, summary.credit_sum),
        ("TtlDbtNtries", summary.debit_count, summary.debit_sum),
    ] {
        xml.open_element(name);
        xml.write_text("NbOfNtries", &count.to_string());
        // The sum is optional, and turnover may have more digits than the schema allows.
        xml.write_text("Sum", &format_magnitude(sum, exponent).unwrap_or_default());
        xml.close_element();
    }
    xml.close_element();
}

/// Builds the message up to its first entry. Its id and times depend on no clock and no node.
fn build_preamble(header: &StatementHeader, summary: &StatementSummary) -> io::Result<XmlWriter> {
    let &StatementHeader { chain_id, bank, currency, start_ms, end_ms, .. } = header;
    let digest =
        Hash::digest_value("meridel/account-statement/1", &(chain_id, bank, currency, start_ms, end_ms));
    let statement_id = &digest.to_string()[..32];
    let mut xml = XmlWriter::start_document("camt.053.001.08");
    xml.open_element("BkToCstmrStmt");
    xml.open_element("GrpHdr");
    xml.write_text("MsgId", statement_id);
    xml.write_text("CreDtTm", &format_time(end_ms));
    xml.close_element();
    xml.open_element("Stmt");
    xml.write_text("Id", statement_id);
    xml.open_element("FrToDt");
    xml.write_text("FrDtTm", &format_time(start_ms));
    xml.write_text("ToDtTm", &format_time(header.get_last_ms()));
    xml.close_element();
    write_account(&mut xml, header);
    for (code, balance, time_ms) in
        [("OPBD", summary.opening_balance, start_ms), ("CLBD", summary.closing_balance, header.get_last_ms())]
    {
        xml.open_element("Bal");
        xml.write_text("Tp/CdOrPrtry/Cd", code);
        write_signed_amount(&mut xml, header, balance)?;
        xml.write_text("Dt/DtTm", &format_time(time_ms));
        xml.close_element();
    }
    write_totals(&mut xml, summary, header.exponent);
    Ok(xml)
}

impl<W: Write> CamtWriter<W> {
    pub(crate) fn new(header: StatementHeader, output: W) -> io::Result<Self> {
        let entries = BufWriter::with_capacity(BUFFER_BYTES, tempfile::tempfile()?);
        Ok(Self { header, output, entries, entry_xml: XmlWriter::start_fragment(ENTRY_DEPTH) })
    }

    pub(crate) fn write_entry(&mut self, movement: &Movement) -> io::Result<()> {
        let xml = &mut self.entry_xml;
        let time = format_time(movement.time_ms);
        xml.text.clear();
        xml.open_element("Ntry");
        write_signed_amount(xml, &self.header, movement.amount)?;
        xml.write_text("Sts/Cd", "BOOK");
        xml.write_text("BookgDt/DtTm", &time);
        xml.write_text("ValDt/Dt", &time[.."YYYY-MM-DD".len()]);
        write_source(xml, movement);
        xml.close_element();
        self.entries.write_all(xml.text.as_bytes())
    }

    pub(crate) fn finish(mut self, summary: &StatementSummary) -> io::Result<()> {
        let mut xml = build_preamble(&self.header, summary)?;
        self.output.write_all(std::mem::take(&mut xml.text).as_bytes())?;
        let mut entries = self.entries.into_inner()?;
        entries.rewind()?;
        io::copy(&mut BufReader::with_capacity(BUFFER_BYTES, entries), &mut self.output)?;
        self.output.write_all(xml.finish_document().as_bytes())?;
        self.output.flush()
    }
}
