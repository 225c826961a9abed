//! Statements as camt.053, and the entries that camt.054 shares with them.

use std::{
    fs::File,
    io::{self, BufReader, BufWriter, Seek, Write},
};

use meridel_types::{BankId, Currency, Hash, find_returned_uetr};

use crate::{
    BusinessTimeZone, Movement, MovementSource, StatementHeader, StatementPage, StatementSummary,
    format_amount,
    statement::build_input_error,
    xml_writer::{XmlWriter, convert_time, format_transfer_reference, has_country_code, is_version_4},
};

const BUFFER_BYTES: usize = 256 << 10;
/// The nesting of `Ntry`: in `Document`, `BkToCstmrStmt` and `Stmt`.
const ENTRY_DEPTH: usize = 3;
const MAX_DIGIT_COUNT: usize = 18;
const MAX_DECIMAL_COUNT: usize = 5;
const REPLACEMENT_NOTE: &str = "REPLACEMENT: a reset of ledger time has reopened this period. This statement \
    replaces any earlier one of it, and repeats its entries under the same NtryRef.";
const SERVICER_NAME: &str = "Meridel";

/// What differs between the versions of the schema.
pub(crate) struct Schema {
    message_name: &'static str,
    status_path: &'static str,
    party_name_path: &'static str,
    bic_path: &'static str,
    /// Whether a transaction has `UETR`, `Amt`, `InstgAgt` and `InstdAgt`.
    has_2019_elements: bool,
}

pub(crate) const VERSION_2: Schema = Schema {
    message_name: "camt.053.001.02",
    status_path: "Sts",
    party_name_path: "Nm",
    bic_path: "BIC",
    has_2019_elements: false,
};

pub(crate) const VERSION_8: Schema = Schema {
    message_name: "camt.053.001.08",
    status_path: "Sts/Cd",
    party_name_path: "Pty/Nm",
    bic_path: "BICFI",
    has_2019_elements: true,
};

/// All that an entry needs to know about its account.
pub(crate) struct AccountFormat {
    pub chain_id: Hash,
    pub bank: BankId,
    pub currency: Currency,
    pub exponent: u8,
    pub time_zone: BusinessTimeZone,
    /// Whether an amount with more digits than the schema allows is an error. It is never rounded.
    pub enforces_digit_limits: bool,
}

impl AccountFormat {
    fn format_magnitude(&self, amount: i64) -> io::Result<String> {
        match self.enforces_digit_limits {
            true => format_magnitude(amount.into(), self.exponent),
            false => Ok(format_amount(amount.unsigned_abs(), self.exponent)),
        }
    }
}

/// The closing balance precedes the entries in the message, so they wait in a temporary file.
pub(crate) struct CamtWriter<W> {
    schema: &'static Schema,
    header: StatementHeader,
    account: AccountFormat,
    output: W,
    entries: BufWriter<File>,
    entry_xml: XmlWriter,
    /// The times of the first and the last entry.
    entry_times_ms: Option<[u64; 2]>,
}

/// Formats the magnitude of an amount, or fails if the schema cannot represent it exactly.
pub(crate) fn format_magnitude(minor_units: i128, exponent: u8) -> io::Result<String> {
    let text = format_amount(minor_units.abs(), exponent);
    let (integer, fraction) = text.split_once('.').unwrap_or((&text, ""));
    let decimal_count = fraction.trim_end_matches('0').len();
    if decimal_count > MAX_DECIMAL_COUNT || integer.len() + decimal_count > MAX_DIGIT_COUNT {
        return Err(build_input_error(format!(
            "ISO 20022 allows {MAX_DIGIT_COUNT} digits with {MAX_DECIMAL_COUNT} decimals, \
             so it cannot represent {text}; use the CSV or JSON format"
        )));
    }
    Ok(text)
}

/// Some importers fail on a fraction or on `Z`.
pub(crate) fn format_time_in_seconds(account: &AccountFormat, time_ms: u64) -> String {
    format!("{:.0}", convert_time(time_ms).display_with_offset(account.time_zone.get_offset(time_ms)))
}

fn write_signed_amount(xml: &mut XmlWriter, account: &AccountFormat, amount: i64) -> io::Result<()> {
    xml.write_amount(account.currency, &account.format_magnitude(amount)?);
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

fn format_account_id(bank: BankId, currency: Currency) -> String {
    format!("{bank}-{currency}")
}

/// Importers drop an entry whose id they know, so the two sides of a bank's transfer to itself differ.
fn format_entry_id(movement: &Movement) -> String {
    match &movement.source {
        MovementSource::Transfer { debtor, creditor, transfer_index, batch_position, .. } => {
            let suffix = if debtor == creditor && movement.amount > 0 { "-C" } else { "" };
            format_transfer_reference(*batch_position, *transfer_index) + suffix
        }
        MovementSource::Funding { .. } => movement.position.to_string(),
    }
}

impl Schema {
    fn write_agent(&self, xml: &mut XmlWriter, path: &'static str, bank: BankId) {
        let bic = bank.as_bytes();
        // Version 2 has the older pattern of a BIC.
        let has_older_form =
            bic[..4].iter().all(u8::is_ascii_uppercase) && !b"01".contains(&bic[6]) && bic[7] != b'O';
        xml.open_element(path);
        if has_country_code(bank) && (self.has_2019_elements || has_older_form) {
            xml.write_text(self.bic_path, &bank.to_string());
        }
        // Some importers know only one version's name for the BIC, and fail if this is absent too.
        xml.write_text("Othr/Id", &bank.to_string());
        xml.close_element();
    }

    /// Importers read the counterparty from the parties, and its bank from the agents.
    fn write_parties(&self, xml: &mut XmlWriter, debtor: BankId, creditor: BankId, currency: Currency) {
        xml.open_element("RltdPties");
        for (name, bank) in [("Dbtr", debtor), ("Cdtr", creditor)] {
            xml.write_text(&format!("{name}/{}", self.party_name_path), &bank.to_string());
            xml.write_text(&format!("{name}Acct/Id/Othr/Id"), &format_account_id(bank, currency));
        }
        xml.close_element();
        xml.open_element("RltdAgts");
        if self.has_2019_elements {
            self.write_agent(xml, "InstgAgt/FinInstnId", debtor);
            self.write_agent(xml, "InstdAgt/FinInstnId", creditor);
        }
        self.write_agent(xml, "DbtrAgt/FinInstnId", debtor);
        self.write_agent(xml, "CdtrAgt/FinInstnId", creditor);
        xml.close_element();
    }

    fn write_transaction_amount(
        &self,
        xml: &mut XmlWriter,
        account: &AccountFormat,
        amount: i64,
    ) -> io::Result<()> {
        if self.has_2019_elements {
            return write_signed_amount(xml, account, amount);
        }
        xml.open_element("AmtDtls/TxAmt");
        xml.write_amount(account.currency, &account.format_magnitude(amount)?);
        xml.close_element();
        Ok(())
    }

    pub(crate) fn write_entry(
        &self,
        xml: &mut XmlWriter,
        account: &AccountFormat,
        movement: &Movement,
    ) -> io::Result<()> {
        let (entry_id, date) = (format_entry_id(movement), account.time_zone.get_date(movement.time_ms));
        let transaction_code = match (&movement.source, movement.amount < 0) {
            // The family is that of the payment that is returned.
            (MovementSource::Transfer { creditor, reference, uetr, .. }, is_debit)
                if find_returned_uetr(*creditor, reference.as_deref(), *uetr).is_some() =>
            {
                ["PMNT", if is_debit { "RCDT" } else { "ICDT" }, "RRTN"]
            }
            (MovementSource::Transfer { .. }, true) => ["PMNT", "ICDT", "FICT"],
            (MovementSource::Transfer { .. }, false) => ["PMNT", "RCDT", "FICT"],
            (MovementSource::Funding { .. }, true) => ["ACMT", "MDOP", "OTHR"],
            (MovementSource::Funding { .. }, false) => ["ACMT", "MCOP", "OTHR"],
        };
        xml.open_element("Ntry");
        xml.write_text("NtryRef", &entry_id);
        write_signed_amount(xml, account, movement.amount)?;
        xml.write_text(self.status_path, "BOOK");
        xml.write_text("BookgDt/Dt", &date.to_string());
        xml.write_text("ValDt/Dt", &movement.value_date.unwrap_or(date).to_string());
        xml.write_text("AcctSvcrRef", &entry_id);
        write_transaction_code(xml, transaction_code);
        self.write_details(xml, account, movement, &entry_id)?;
        xml.close_element();
        Ok(())
    }

    fn write_details(
        &self,
        xml: &mut XmlWriter,
        account: &AccountFormat,
        movement: &Movement,
        entry_id: &str,
    ) -> io::Result<()> {
        let time = format_time_in_seconds(account, movement.time_ms);
        xml.open_element("NtryDtls/TxDtls");
        match &movement.source {
            MovementSource::Transfer {
                debtor,
                creditor,
                batch_id,
                transfer_index,
                reference,
                uetr,
                batch_position,
                has_message,
                ..
            } => {
                let has_uetr_element = self.has_2019_elements && uetr.as_ref().is_some_and(is_version_4);
                xml.open_element("Refs");
                xml.write_identifier("MsgId", Some(batch_id));
                xml.write_text("AcctSvcrRef", entry_id);
                xml.write_identifier("EndToEndId", reference.as_deref());
                xml.write_uetr("UETR", uetr.filter(|_| has_uetr_element));
                xml.write_text("ClrSysRef", &format_transfer_reference(*batch_position, *transfer_index));
                xml.close_element();
                self.write_transaction_amount(xml, account, movement.amount)?;
                self.write_parties(xml, *debtor, *creditor, account.currency);
                xml.write_text("RmtInf/Ustrd", reference.as_deref().unwrap_or_default());
                xml.write_text("RltdDts/TxDtTm", &time);
                if let Some(uetr) = uetr.filter(|_| !has_uetr_element) {
                    xml.write_text("AddtlTxInf", &format!("UETR {uetr}"));
                }
                xml.close_element();
                if *has_message {
                    xml.write_text("AddtlNtryInf", &format!("MESSAGE {batch_position}"));
                }
            }
            MovementSource::Funding { note, .. } => {
                let party = if movement.amount < 0 { "Cdtr" } else { "Dbtr" };
                xml.write_text("Refs/AcctSvcrRef", entry_id);
                self.write_transaction_amount(xml, account, movement.amount)?;
                xml.write_text(&format!("RltdPties/{party}/{}", self.party_name_path), SERVICER_NAME);
                xml.write_text("RltdDts/TxDtTm", &time);
                xml.close_element();
                xml.write_text("AddtlNtryInf", note);
            }
        }
        Ok(())
    }
}

pub(crate) fn write_account(xml: &mut XmlWriter, account: &AccountFormat) {
    xml.open_element("Acct");
    xml.write_text("Id/Othr/Id", &format_account_id(account.bank, account.currency));
    xml.write_text("Ccy", &account.currency.to_string());
    xml.open_element("Ownr");
    xml.write_text("Nm", &account.bank.to_string());
    xml.write_text("Id/OrgId/Othr/Id", &account.bank.to_string());
    xml.close_element();
    xml.open_element("Svcr/FinInstnId");
    xml.write_text("Nm", SERVICER_NAME);
    // A ledger has no BIC. The bank id of an OFX file has at most nine characters.
    xml.write_text("Othr/Id", &account.chain_id.to_string()[..8]);
    xml.close_element();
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

/// An importer drops a statement whose id it knows, so the id changes exactly when the entries can.
fn compute_statement_digest(header: &StatementHeader) -> Hash {
    let &StatementHeader { chain_id, bank, currency, start_ms, end_ms, ref positions, .. } = header;
    let period = (chain_id, bank, currency, start_ms, end_ms);
    let domain = match header {
        // An interim statement can gain entries while ledger time stands still.
        StatementHeader { is_final: false, credit_limit: 0, .. } => "meridel/interim-statement/2",
        // Only a fresh read has the limit, so the same positions exist with and without it.
        StatementHeader { is_final: false, .. } => "meridel/interim-statement-with-limit/1",
        StatementHeader { is_replacement: true, .. } => "meridel/replacement-statement/1",
        _ => return Hash::digest_value("meridel/account-statement/1", &period),
    };
    let digest = Hash::digest_value(domain, &(period, positions.start, positions.end));
    // Whether an open period counts as reopened depends on its last day, which `end_ms` does not show.
    if header.is_replacement && !header.is_final {
        return Hash::digest_value("meridel/interim-replacement/1", &digest);
    }
    digest
}

#[derive(Clone, Copy)]
struct PageEnds {
    is_last_page: bool,
    entry_times_ms: Option<[u64; 2]>,
}

fn write_pagination(
    xml: &mut XmlWriter,
    name: &'static str,
    page: Option<StatementPage>,
    is_last_page: bool,
) {
    let Some(page) = page else { return };
    xml.open_element(name);
    xml.write_text("PgNb", &page.get_number().to_string());
    xml.write_text("LastPgInd", &is_last_page.to_string());
    xml.close_element();
}

/// Builds the message up to its first entry. Its id and times depend on no clock and no node.
fn build_preamble(
    schema: &Schema,
    header: &StatementHeader,
    account: &AccountFormat,
    summary: &StatementSummary,
    PageEnds { is_last_page, entry_times_ms }: PageEnds,
) -> io::Result<XmlWriter> {
    let &StatementHeader { start_ms, end_ms, is_final, page, .. } = header;
    let mut digest = compute_statement_digest(header);
    // An importer that does not know pages would drop all but the first if they shared an id.
    let is_first_page = page.is_none_or(|page| page.get_number() == 1);
    if let Some(indexes) = page.map(StatementPage::get_indexes) {
        // Version 1 of a page had `ITBD` between pages, and one id never has other bytes.
        let domain = if is_first_page && is_last_page {
            "meridel/statement-page/1"
        } else {
            "meridel/statement-page/2"
        };
        digest = Hash::digest_value(domain, &(digest, indexes.start, indexes.end));
    }
    let statement_id = &digest.to_string()[..32];
    let mut xml = XmlWriter::start_document(schema.message_name);
    xml.open_element("BkToCstmrStmt");
    xml.open_element("GrpHdr");
    xml.write_text("MsgId", statement_id);
    xml.write_text("CreDtTm", &format_time_in_seconds(account, end_ms));
    write_pagination(&mut xml, "MsgPgntn", page.filter(|_| !schema.has_2019_elements), is_last_page);
    xml.close_element();
    xml.open_element("Stmt");
    xml.write_text("Id", statement_id);
    write_pagination(&mut xml, "StmtPgntn", page.filter(|_| schema.has_2019_elements), is_last_page);
    // Statements of consecutive days have consecutive numbers.
    xml.write_text("ElctrncSeqNb", &header.time_zone.get_date(start_ms).0.to_string());
    xml.write_text("CreDtTm", &format_time_in_seconds(account, end_ms));
    xml.open_element("FrToDt");
    xml.write_text("FrDtTm", &format_time_in_seconds(account, start_ms));
    xml.write_text("ToDtTm", &format_time_in_seconds(account, header.get_last_ms()));
    xml.close_element();
    write_account(&mut xml, account);
    let [first_ms, last_ms] = entry_times_ms.unwrap_or([start_ms; 2]);
    let first_ms = if is_first_page { start_ms } else { first_ms };
    let last_ms = if is_last_page { header.get_last_ms() } else { last_ms };
    for (is_closing, balance, time_ms, is_between_pages) in [
        (false, summary.opening_balance, first_ms, !is_first_page),
        (true, summary.closing_balance, last_ms, !is_last_page),
    ] {
        let is_current = is_closing && is_last_page && !is_final;
        xml.open_element("Bal");
        let code = if is_current {
            "ITBD"
        } else if is_closing {
            "CLBD"
        } else {
            "OPBD"
        };
        // Importers need `OPBD` and `CLBD` on each page.
        if is_between_pages {
            xml.open_element("Tp");
            xml.write_text("CdOrPrtry/Cd", code);
            xml.write_text("SubTp/Cd", "INTM");
            xml.close_element();
        } else {
            xml.write_text("Tp/CdOrPrtry/Cd", code);
        }
        // A limit that the schema cannot represent must not fail the statement.
        if is_current
            && header.credit_limit > 0
            && let Ok(limit) = format_magnitude(header.credit_limit.into(), header.exponent)
        {
            xml.open_element("CdtLine");
            xml.write_text("Incl", "false");
            xml.write_amount(header.currency, &limit);
            xml.close_element();
        }
        write_signed_amount(&mut xml, account, balance)?;
        xml.write_text("Dt/Dt", &header.time_zone.get_date(time_ms).to_string());
        xml.close_element();
    }
    write_totals(&mut xml, summary, header.exponent);
    Ok(xml)
}

impl<W: Write> CamtWriter<W> {
    pub(crate) fn new(schema: &'static Schema, header: StatementHeader, output: W) -> io::Result<Self> {
        let entries = BufWriter::with_capacity(BUFFER_BYTES, tempfile::tempfile()?);
        let StatementHeader { chain_id, bank, currency, exponent, .. } = header;
        let time_zone = header.time_zone.clone();
        let account =
            AccountFormat { chain_id, bank, currency, exponent, time_zone, enforces_digit_limits: true };
        Ok(Self {
            schema,
            header,
            account,
            output,
            entries,
            entry_xml: XmlWriter::start_fragment(ENTRY_DEPTH),
            entry_times_ms: None,
        })
    }

    pub(crate) fn write_entry(&mut self, movement: &Movement) -> io::Result<()> {
        self.entry_times_ms.get_or_insert([movement.time_ms; 2])[1] = movement.time_ms;
        let xml = &mut self.entry_xml;
        xml.text.clear();
        self.schema.write_entry(xml, &self.account, movement)?;
        self.entries.write_all(xml.text.as_bytes())
    }

    pub(crate) fn finish(mut self, summary: &StatementSummary, is_last_page: bool) -> io::Result<()> {
        let page_ends = PageEnds { is_last_page, entry_times_ms: self.entry_times_ms };
        let mut xml = build_preamble(self.schema, &self.header, &self.account, summary, page_ends)?;
        self.output.write_all(std::mem::take(&mut xml.text).as_bytes())?;
        let mut entries = self.entries.into_inner()?;
        entries.rewind()?;
        io::copy(&mut BufReader::with_capacity(BUFFER_BYTES, entries), &mut self.output)?;
        if self.header.is_replacement {
            xml.write_text("AddtlStmtInf", REPLACEMENT_NOTE);
        }
        self.output.write_all(xml.finish_document().as_bytes())?;
        self.output.flush()
    }
}
