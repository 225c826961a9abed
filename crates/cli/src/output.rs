//! Everything that reaches the terminal. Text from files, banks and nodes cannot control it.

use std::{
    cell::Cell,
    fmt::Write as _,
    io::{self, Write as _},
};

use anyhow::{Context, Result};
use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;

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

pub struct Output {
    is_json: bool,
    has_result: Cell<bool>,
}

impl Output {
    pub fn new(is_json: bool) -> Self {
        Self { is_json, has_result: Cell::new(false) }
    }

    pub fn is_json(&self) -> bool {
        self.is_json
    }

    pub fn has_result(&self) -> bool {
        self.has_result.get()
    }

    /// Prints the command's one result. `format_text` must quote others' text with `{:?}`.
    pub fn print_result(&self, value: &impl Serialize, format_text: impl FnOnce() -> String) -> Result<()> {
        self.has_result.set(true);
        print_line(&if self.is_json { serde_json::to_string_pretty(value)? } else { format_text() })
    }

    /// Prints a step of a long command: to stdout, unless that is reserved for JSON.
    pub fn print_progress(&self, text: &str) -> Result<()> {
        if !self.is_json {
            return print_line(text);
        }
        print_note(text);
        Ok(())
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
