//! Runs the `meridel-lab` binary.

use std::{
    path::Path,
    process::{Command, Output},
};

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_meridel-lab");

/// Runs the space-separated `arguments` with `--json`. Temporary clusters go to `directory` too.
pub fn run_lab(directory: &Path, arguments: &str) -> Output {
    let mut command = Command::new(PROGRAM);
    command.args(arguments.split_whitespace()).arg("--json");
    command.current_dir(directory).env("TMPDIR", directory).output().unwrap()
}

#[track_caller]
pub fn parse_report(output: &Output) -> serde_json::Value {
    assert!(
        output.status.success(),
        "{}\n{}",
        String::from_utf8_lossy(&output.stderr),
        String::from_utf8_lossy(&output.stdout)
    );
    serde_json::from_slice(&output.stdout).unwrap()
}
