use meridel_iso20022::StatusReport;
use meridel_types::testing::TEST_TIME_MS;

use crate::{PACS009, fixtures, parse_xml, select_texts};

#[test]
fn maps_each_result_to_its_code() {
    let reports: Vec<String> =
        fixtures::build_reports().iter().map(|report| report.to_xml(TEST_TIME_MS)).collect();
    let select_all = |path: &str| reports.iter().flat_map(|xml| select_texts(xml, path)).collect::<Vec<_>>();
    assert_eq!(select_all("GrpSts"), ["PART", "ACSC", "RJCT", "RJCT"]);
    assert_eq!(select_all("OrgnlGrpInfAndSts/StsRsnInf/Rsn/Cd"), ["DU01", "TM01"]);
    assert_eq!(select_all("ClrSysRef"), ["0-0", "0-1", "1-0", "1-1"]);
    assert_eq!(select_texts(&reports[0], "TxSts")[..3], ["ACSC", "ACSC", "RJCT"]);
    assert_eq!(select_texts(&reports[0], "Rsn/Cd"), ["AM04", "CNOR", "AM03", "AC01", "AM02", "NARR"]);
    assert_eq!(select_texts(&reports[0], "OrgnlEndToEndId"), ["INV-1"]);
}

#[test]
fn is_pending_without_a_matching_receipt() {
    let original = parse_xml(PACS009).unwrap().original;
    let other_entry = &fixtures::build_entries()[0];
    for report in [
        StatusReport::from_pending(original.clone(), "halted"),
        StatusReport::from_entry(original, 0, other_entry),
    ] {
        let xml = report.to_xml(TEST_TIME_MS);
        assert_eq!(select_texts(&xml, "TxSts"), ["PDNG"; 3]);
        assert_eq!(select_texts(&xml, "GrpSts"), ["PDNG"]);
        assert_eq!(select_texts(&xml, "OrgnlInstrId"), ["TREASURY-1", "TREASURY-2", "TREASURY-3"]);
    }
}

#[test]
fn answers_a_refused_file() {
    let rejection = parse_xml(PACS009.replace(">0.07", ">&lt;0")).unwrap_err();
    let xml = StatusReport::from_rejection(&rejection).to_xml(TEST_TIME_MS);
    assert_eq!(select_texts(&xml, "OrgnlMsgId"), ["TREASURY-0001"]);
    assert_eq!(select_texts(&xml, "TxSts"), ["RJCT"; 3]);
    assert_eq!(select_texts(&xml, "AddtlInf").concat(), rejection.message);

    let xml = StatusReport::from_rejection(&parse_xml("<a").unwrap_err()).to_xml(TEST_TIME_MS);
    assert_eq!(select_texts(&xml, "OrgnlMsgId"), ["NOTPROVIDED"]);
    assert_eq!([select_texts(&xml, "GrpSts"), select_texts(&xml, "Rsn/Cd")].concat(), ["RJCT", "FF01"]);
}
