//! Everything that reaches the terminal. Text from files, banks and nodes cannot control it.

use std::{
    cell::{Cell, RefCell},
    fmt::Write as _,
    io::{self, Write as _},
};

use anyhow::{Context, Result};
use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;

use crate::failure::SubmitFailure;

/// Returns true for control characters, and for those that reorder or break a line.
fn is_terminal_control(character: char) -> bool {
    character.is_control() || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// Writes such characters, except the line feed, as `\uXXXX`. JSON stays valid and equal.
fn escape_controls(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len() + 1);
    for character in text.chars() {
        if character != '\n' && is_terminal_control(character) {
            let _ = write!(escaped, "\\u{:04x}", u32::from(character));
        } else {
            escaped.push(character);
        }
    }
    escaped
}

pub fn write_stdout(bytes: &[u8]) -> Result<()> {
    match io::stdout().write_all(bytes).and_then(|()| io::stdout().flush()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result.context("cannot write to stdout"),
    }
}

fn print_line(text: &str) -> Result<()> {
    write_stdout((escape_controls(text) + "\n").as_bytes())
}

/// Prints to stderr. Further lines are indented, so that none can pass for a message of its own.
pub fn print_note(text: &str) {
    let _ = writeln!(io::stderr(), "{}", escape_controls(text).replace('\n', "\n    "));
}

/// Returns a bar on stderr, which is hidden unless that is a terminal.
pub fn create_progress_bar(length: u64, counter_template: &str) -> ProgressBar {
    let template = format!("{{wide_bar}} {counter_template}, {{eta}} left");
    ProgressBar::new(length)
        .with_style(ProgressStyle::with_template(&template).expect("the template is valid"))
}

/// The result of a command that changes the ledger, and the outputs that it could not write.
#[derive(Default)]
struct DeferredFailures {
    result_text: Option<String>,
    errors: Vec<anyhow::Error>,
}

/// Exit code 1 tells the caller of a command that changes the ledger that its request was refused. So no failed
/// output stops such a command or replaces its error: [`Self::finish_command`] reports it at the end.
pub struct Output {
    is_json: bool,
    has_result: Cell<bool>,
    deferred: RefCell<Option<DeferredFailures>>,
}

impl Output {
    pub fn new(is_json: bool, changes_ledger: bool) -> Self {
        let deferred = RefCell::new(changes_ledger.then(DeferredFailures::default));
        Self { is_json, has_result: Cell::new(false), deferred }
    }

    pub fn is_json(&self) -> bool {
        self.is_json
    }

    pub fn has_result(&self) -> bool {
        self.has_result.get()
    }

    /// Takes the result of writing an output. Returns its error only if the command does not change the ledger.
    pub fn check_write(&self, result: Result<()>) -> Result<()> {
        let Some(deferred) = &mut *self.deferred.borrow_mut() else { return result };
        deferred.errors.extend(result.err());
        Ok(())
    }

    /// Prints the command's one result. `format_text` must quote others' text with `{:?}`.
    pub fn print_result(&self, value: &impl Serialize, format_text: impl FnOnce() -> String) -> Result<()> {
        self.has_result.set(true);
        let text = std::cell::LazyCell::new(format_text);
        if let Some(deferred) = &mut *self.deferred.borrow_mut() {
            deferred.result_text = Some(text.clone());
        }
        let print_json = || print_line(&serde_json::to_string_pretty(value)?);
        self.check_write(if self.is_json { print_json() } else { print_line(&text) })
    }

    /// Prints a step of a long command: to stdout, unless that is reserved for JSON.
    pub fn print_progress(&self, text: &str) -> Result<()> {
        if !self.is_json {
            return self.check_write(print_line(text).inspect_err(|_| print_note(text)));
        }
        print_note(text);
        Ok(())
    }

    /// Reports the deferred failures with the command's result. They turn a success into exit code 5.
    pub fn finish_command(&self, result: Result<()>) -> Result<()> {
        let deferred = self.deferred.take().filter(|deferred| !deferred.errors.is_empty());
        let Some(DeferredFailures { result_text, errors }) = deferred else { return result };
        errors.iter().for_each(|error| print_note(&format!("warning: {error:#}")));
        result_text.iter().for_each(|text| print_note(&format!("result: {text}")));
        result.and(Err(SubmitFailure::MissingOutput.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOSTILE_TEXT: &str = "a\u{1b}[2J\u{9b}2J\u{7f}\r\u{202e}\u{2066}é";

    #[test]
    fn controls_are_escaped() {
        assert_eq!(escape_controls(HOSTILE_TEXT), r"a\u001b[2J\u009b2J\u007f\u000d\u202e\u2066é");
    }

    #[test]
    fn escaped_json_has_the_same_value() {
        let escaped = escape_controls(&serde_json::to_string_pretty(&[HOSTILE_TEXT, "\\\u{9b}\n"]).unwrap());
        assert_eq!(serde_json::from_str::<[String; 2]>(&escaped).unwrap(), [HOSTILE_TEXT, "\\\u{9b}\n"]);
    }
}
