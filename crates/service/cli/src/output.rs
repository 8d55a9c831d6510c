//! How a command ends: its result on standard output, and its exit status.

use std::fmt::Display;
use std::io::{ErrorKind, Write, stderr, stdout};

use anyhow::Result;
use serde::Serialize;

use crate::files::destinations::has_standard_output;

/// The answer of a command that could run. One that could not returns an error, and exits with 2.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// Exit 0.
    Yes,
    /// Exit 1: an invalid proof or evidence, an unsatisfied witness, a failed job.
    No,
}

/// The reader of standard output has had enough, as `head` does. Nothing is said of that.
#[derive(Debug, thiserror::Error)]
#[error("standard output is closed")]
pub(crate) struct Unread;

fn print(bytes: &[u8]) -> Result<()> {
    let mut output = stdout().lock();
    match output.write_all(bytes).and_then(|()| output.flush()) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Err(Unread.into()),
        written => Ok(written?),
    }
}

/// Standard output, for people or with `--json` for scripts.
#[derive(Clone, Copy)]
pub struct Output {
    json: bool,
}

impl Output {
    /// For programs if `json` is set, and otherwise for people.
    pub fn new(json: bool) -> Self {
        Self { json }
    }

    /// Reports success. It goes to standard error if standard output holds a file of data.
    pub fn yes(self, json: impl Serialize, text: impl Display) -> Result<Outcome> {
        let line = if self.json { serde_json::to_string(&json)? } else { text.to_string() };
        match has_standard_output() {
            true => writeln!(stderr(), "{line}")?,
            false => print((line + "\n").as_bytes())?,
        }
        Ok(Outcome::Yes)
    }

    /// Reports success with a document that has a format of its own.
    pub fn raw(self, document: &[u8]) -> Result<Outcome> {
        print(document)?;
        Ok(Outcome::Yes)
    }

    /// Reports a "no". The reason goes to standard error, where a script's log will show it.
    pub fn no(self, json: impl Serialize, reason: impl Display) -> Result<Outcome> {
        let _ = writeln!(stderr(), "{reason}");
        if self.json {
            self.yes(json, reason)?;
        }
        Ok(Outcome::No)
    }
}
