//! Validates every kind of output with `xmllint`: `validate XSD_DIRECTORY [SAMPLE_DIRECTORY]`.
//!
//! The schemas are not distributed here. For each sample, it prints the parsed batch or the
//! refusal as one JSON line, and validates the pacs.002 answer.

#[path = "../tests/files/fixtures.rs"]
mod fixtures;

use std::{error::Error, fs, path::Path, process::Command};

use meridel_iso20022::{
    Directory, ParseOptions, StatementFormat, StatementHeader, StatusReport, parse_payment_file,
};
use meridel_types::{Date, testing::TEST_TIME_MS};
use serde_json::json;

fn validate_xml(schema_path: &Path, xml: &str) -> Result<(), Box<dyn Error>> {
    let file = tempfile::NamedTempFile::new()?;
    fs::write(&file, xml)?;
    let mut command = Command::new("xmllint");
    command.args(["--noout", "--nonet", "--schema"]).args([schema_path, file.path()]);
    let output = command.output().map_err(|error| format!("cannot run xmllint: {error}"))?;
    if !output.status.success() {
        return Err(String::from_utf8_lossy(&output.stderr).into());
    }
    Ok(())
}

fn answer_sample(path: &Path) -> Result<StatusReport, Box<dyn Error>> {
    let options = match path.extension() {
        Some(extension) if extension == "csv" => ParseOptions {
            batch_id: Some("sample".into()),
            date: Some(Date::from_unix_ms(TEST_TIME_MS)),
            ..ParseOptions::default()
        },
        _ => ParseOptions::default(),
    };
    Ok(match parse_payment_file(&fs::read(path)?, &options, &Directory::without_ledger()) {
        Ok(file) => {
            println!("{}", json!({"path": path, "file": file}));
            StatusReport::from_pending(file.original, "not submitted")
        }
        Err(rejection) => {
            println!(
                "{}",
                json!({"path": path, "code": rejection.reason.get_iso_code(), "message": rejection.message})
            );
            StatusReport::from_rejection(&rejection)
        }
    })
}

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let xsd_directory = arguments.next().ok_or("usage: validate XSD_DIRECTORY [SAMPLE_DIRECTORY]")?;
    let sample_directory = arguments.next().unwrap_or(concat!(env!("CARGO_MANIFEST_DIR"), "/samples").into());
    let mut reports = fixtures::build_reports();
    for entry in fs::read_dir(sample_directory)? {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == "xml" || extension == "csv") {
            reports.push(answer_sample(&path)?);
        }
    }
    for report in &reports {
        validate_xml(&Path::new(&xsd_directory).join("pacs.002.001.10.xsd"), &report.to_xml(TEST_TIME_MS))?;
    }
    let page = meridel_iso20022::StatementPage::from_options(StatementFormat::Camt053, Some(2), Some(2))?;
    for (entries, is_final, page) in [
        (fixtures::build_entries(), true, None),
        (fixtures::build_entries(), true, page),
        (Vec::new(), false, None),
    ] {
        let header = StatementHeader {
            is_final,
            is_replacement: is_final,
            credit_limit: 1,
            page,
            ..fixtures::build_header()
        };
        for (format, version) in [(StatementFormat::Camt053, "08"), (StatementFormat::Camt053v2, "02")] {
            let schema_path = Path::new(&xsd_directory).join(format!("camt.053.001.{version}.xsd"));
            if format == StatementFormat::Camt053v2 && !schema_path.exists() {
                eprintln!("version 2 is not validated, because {} does not exist", schema_path.display());
                continue;
            }
            validate_xml(&schema_path, &fixtures::write_statement(format, header.clone(), &entries)?)?;
        }
    }
    match Path::new(&xsd_directory).join("camt.054.001.08.xsd") {
        path if path.exists() => validate_xml(&path, &fixtures::build_notification())?,
        path => eprintln!("camt.054 is not validated, because {} does not exist", path.display()),
    }
    eprintln!("{} status reports and the statements are valid", reports.len());
    Ok(())
}
