//! Times statements and payment files at two sizes each, with the peak memory of the process so far.

use std::{error::Error, fs, io, time::Instant};

use meridel_iso20022::{
    Directory, Movement, MovementSource, ParseOptions, StatementFormat, StatementHeader, StatementWriter,
    parse_payment_file,
};
use meridel_types::{
    BankId, DAY_MS, Date, Hash, Uetr,
    testing::{TEST_TIME_MS, get_euro},
};

fn print_measurement(name: &str, count: u64, start: Instant) {
    let elapsed = start.elapsed();
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let peak_memory = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or("unknown");
    println!("{name:<18} {count:>8} {elapsed:>10.2?}   peak memory {}", peak_memory.trim());
}

fn build_uetr(index: u64) -> Uetr {
    Uetr((0x4000_8000_0000_0000_0000 | u128::from(index)).to_be_bytes())
}

fn write_statement(format: StatementFormat, entry_count: u64) -> io::Result<()> {
    let header = StatementHeader {
        chain_id: Hash([0; 32]),
        bank: BankId::from_devnet_index(0),
        currency: get_euro(),
        exponent: 2,
        opening_balance: 0,
        credit_limit: 0,
        start_ms: TEST_TIME_MS,
        end_ms: TEST_TIME_MS + DAY_MS,
        is_final: true,
        is_replacement: false,
        page: None,
        positions: 0..u64::MAX,
        time_zone: Default::default(),
    };
    let mut writer = StatementWriter::new(format, header.clone(), tempfile::tempfile()?)?;
    for position in 0..entry_count {
        let source = MovementSource::Transfer {
            debtor: BankId::from_devnet_index(1),
            creditor: header.bank,
            batch_id: format!("batch-{position}"),
            date: Date::from_unix_ms(TEST_TIME_MS),
            transfer_index: 0,
            reference: Some(format!("INV-{position}")),
            uetr: Some(build_uetr(position)),
            batch_position: position,
            has_message: false,
        };
        let time_ms = TEST_TIME_MS + position;
        writer.add_movement(&Movement {
            position,
            time_ms,
            currency: header.currency,
            amount: 125_000,
            value_date: None,
            source,
        })?;
    }
    writer.finish().map(drop)
}

fn build_csv(transfer_count: u64) -> String {
    let format_row =
        |index| format!("B002ZZT0,EUR,1250.00,INV-{index},{},b-1,2027-01-08\n", build_uetr(index));
    let rows: String = (0..transfer_count).map(format_row).collect();
    format!("creditor,currency,amount,reference,uetr,batch_id,date\n{rows}")
}

fn build_pacs009(transfer_count: u64) -> String {
    let format_transaction = |index| {
        format!(
            "<CdtTrfTxInf>\n<PmtId><EndToEndId>INV-{index}</EndToEndId><UETR>{}</UETR></PmtId>\n\
             <IntrBkSttlmAmt Ccy='EUR'>1250.00</IntrBkSttlmAmt>\n\
             <Dbtr><FinInstnId><BICFI>B001ZZT0</BICFI></FinInstnId></Dbtr>\n\
             <Cdtr><FinInstnId><BICFI>B002ZZT0</BICFI></FinInstnId></Cdtr>\n</CdtTrfTxInf>\n",
            build_uetr(index)
        )
    };
    let transactions: String = (0..transfer_count).map(format_transaction).collect();
    format!(
        "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.009.001.08'><FICdtTrf><GrpHdr><MsgId>b-1</MsgId>\
         <CreDtTm>2027-01-08T09:00:00Z</CreDtTm><NbOfTxs>{transfer_count}</NbOfTxs></GrpHdr>\n\
         {transactions}</FICdtTrf></Document>"
    )
}

fn main() -> Result<(), Box<dyn Error>> {
    for (name, format) in
        [("CSV statement", StatementFormat::Csv), ("camt.053 statement", StatementFormat::Camt053)]
    {
        for entry_count in [10_000, 1_000_000] {
            let start = Instant::now();
            write_statement(format, entry_count)?;
            print_measurement(name, entry_count, start);
        }
    }
    for (name, build_text) in [("CSV file", build_csv as fn(u64) -> String), ("pacs.009 file", build_pacs009)]
    {
        for transfer_count in [100, 10_000] {
            let text = build_text(transfer_count);
            let start = Instant::now();
            let file =
                parse_payment_file(text.as_bytes(), &ParseOptions::default(), &Directory::without_ledger())?;
            print_measurement(name, file.transfers.len() as u64, start);
        }
    }
    Ok(())
}
