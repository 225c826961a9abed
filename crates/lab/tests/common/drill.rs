//! Runs one drill.

use crate::common;

pub fn assert_drill_passes(arguments: &str) {
    let (directory, arguments) = (tempfile::tempdir().unwrap(), format!("drill {arguments} --warmup-s 0"));
    let report = common::parse_report(&common::run_lab(directory.path(), &arguments));
    assert_eq!(report["passed"], true);
    assert!(report["check"]["entry_count"].as_u64().unwrap() > 0);
}
