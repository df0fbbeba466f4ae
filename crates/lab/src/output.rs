//! Results go to stdout, as words or as JSON. Everything else goes to stderr.

use std::fmt::Display;
use std::io::{self, Write};

use anyhow::{Context, Result, ensure};
pub use daemon::words::{count, size};
use jiff::Timestamp;
use serde::Serialize;

/// How the user wants results.
#[derive(Clone, Copy)]
pub struct Output {
    json: bool,
    is_stdout_taken: bool,
}

impl Output {
    pub fn new(json: bool) -> Self {
        Self { json, is_stdout_taken: false }
    }

    /// For a command that writes a file to stdout. Its results go to stderr.
    pub(crate) fn leaving_stdout(self) -> Result<Self> {
        ensure!(!self.json, "`-` and --json both need standard output: leave one out");
        Ok(Self { is_stdout_taken: true, ..self })
    }

    pub fn is_json(self) -> bool {
        self.json
    }

    /// Prints one result. A reader that has seen enough, like `head`, is no reason to stop working.
    pub fn show(self, value: impl Serialize, words: impl Display) -> Result<()> {
        let text = if self.json { serde_json::to_string(&value)? } else { words.to_string() };
        if self.is_stdout_taken {
            note(text);
            return Ok(());
        }
        match writeln!(io::stdout(), "{text}") {
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
            written => written.context("cannot write the output"),
        }
    }
}

/// Tells the user what is going on.
pub fn note(words: impl Display) {
    _ = writeln!(io::stderr(), "{words}");
}

/// Good news about replicas is as old as their last challenges, so it always comes with this.
pub fn proved_at(time: Timestamp) -> String {
    let time = time.strftime("%F %T UTC");
    format!("proved at {time} or later; a loss since then shows only at the next challenge")
}

/// An error with its causes, leaving out those that it already quotes.
pub fn one_line(error: &anyhow::Error) -> String {
    let mut line = error.to_string();
    for cause in error.chain().skip(1).map(ToString::to_string) {
        if !line.contains(&cause) {
            line = format!("{line}: {cause}");
        }
    }
    line.replace('\n', "; ")
}
