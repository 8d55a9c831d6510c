//! The .sym file of `circom --sym`. A line is `signal,wire,component,name`, and the wire is -1 if
//! the signal was optimized away.

use std::collections::HashMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use crate::{Result, error::malformed};

const WIRE: &str = "wire ";

/// A .sym file. It can have gigabytes, so it is read only when there is a failure to explain.
pub struct Symbols(BufReader<File>);

impl Symbols {
    /// Nothing is read yet.
    pub fn open(path: impl AsRef<Path>) -> Result<Self> {
        Ok(Self(BufReader::new(File::open(path)?)))
    }

    /// Puts a signal's name in place of each `wire N` in the text of a [`Failure`](crate::Failure).
    pub fn name_wires(self, text: &str) -> Result<String> {
        let mut pieces = text.split(WIRE);
        let mut named = pieces.next().unwrap_or_default().to_owned();
        let mut names: HashMap<_, Option<String>> =
            pieces.clone().filter_map(wire_and_rest).map(|(wire, _)| (wire, None)).collect();
        let mut lines = (1u64..).zip(self.0.lines());
        while names.values().any(Option::is_none)
            && let Some((number, line)) = lines.next()
        {
            let line = line?;
            let [_, wire, _, name] = line.splitn(4, ',').collect::<Vec<_>>()[..] else {
                return Err(malformed!("line {number} is not that of a .sym file"));
            };
            if let Some(slot) = names.get_mut(wire) {
                slot.get_or_insert_with(|| name.into());
            }
        }
        for piece in pieces {
            let known =
                wire_and_rest(piece).and_then(|(wire, rest)| Some([names[wire].as_ref()?, rest]));
            named.extend(known.unwrap_or([WIRE, piece]));
        }
        Ok(named)
    }
}

fn wire_and_rest(piece: &str) -> Option<(&str, &str)> {
    let (wire, rest) = piece.split_at(piece.find(" = ")?);
    wire.parse::<u32>().is_ok().then_some((wire, rest))
}
