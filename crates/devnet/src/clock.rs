//! Shifts the wall clock of single processes, for tests of wrong clocks and of later days.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};

/// libfaketime would need an installation, and leaves shared memory behind after each SIGKILL.
const LIBRARY_SOURCE: &str = include_str!("shifted-clock.c");

/// A wall clock that is `offset_s` ahead of the machine's. Monotonic time is unchanged.
#[derive(Clone, Debug)]
pub struct ShiftedClock {
    library_path: PathBuf,
    pub offset_s: i64,
}

impl ShiftedClock {
    /// Compiles a preload library into `directory` with `cc`. The offset is zero.
    pub fn build(directory: &Path) -> Result<Self> {
        let source_path = std::path::absolute(directory.join("shifted-clock.c"))?;
        let library_path = source_path.with_extension("so");
        fs::write(&source_path, LIBRARY_SOURCE)?;
        let mut command = Command::new("cc");
        command.args(["-shared", "-fPIC", "-o"]).args([&library_path, &source_path]);
        let output = command.output().context("cannot run cc")?;
        ensure!(output.status.success(), "cc failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(Self { library_path, offset_s: 0 })
    }

    #[must_use]
    pub fn add_offset(&self, offset_s: i64) -> Self {
        Self { offset_s: self.offset_s + offset_s, ..self.clone() }
    }

    /// Returns the time that a process with this clock reads.
    pub fn get_unix_ms(&self) -> u64 {
        let elapsed = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
        (elapsed.as_millis() as u64).saturating_add_signed(self.offset_s * 1000)
    }

    pub fn apply_to_command(&self, command: &mut Command) {
        command.env("LD_PRELOAD", &self.library_path);
        command.env("MERIDEL_TEST_CLOCK_OFFSET_S", self.offset_s.to_string());
    }
}
