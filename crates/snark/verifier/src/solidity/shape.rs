//! `contracts/Shape.sol`, with a key's values, and the loops that those bound.

#![allow(clippy::arithmetic_side_effects, reason = "a key's sizes are small")]

use std::collections::BTreeMap;
use std::ops::Range;

use crate::VerifyingKey;
use crate::encoding::SCALAR_BYTES;
use crate::opening::OpeningKey;

/// A copy saves about 50 gas in each proof, and adds about 35 bytes to the contract.
pub(super) const MOST_UNROLLED: usize = 32;

type Sizes = BTreeMap<&'static str, usize>;

fn sizes(key: &VerifyingKey) -> Sizes {
    let (relation, layout, rounds) =
        (&key.relation, key.relation.alone(), usize::from(key.log_rows));
    let (columns, lookups) = (relation.columns(), relation.lookups().len());
    let (opening_words, secrets, stride) = match &key.opening {
        OpeningKey::Pst(_) => (2 * rounds, rounds, 0),
        OpeningKey::Powers(powers) => (20, 2, powers.stride.into()),
    };
    [
        ("LOG_ROWS", rounds),
        ("INPUT_BYTES", SCALAR_BYTES * key.public_inputs),
        ("LOG_SLOTS", key.log_slots.into()),
        ("MAX_WIDTH", relation.layouts().count()),
        ("FIXED_COLUMNS", columns.fixed),
        ("WIRED", columns.wired),
        ("CELLS", columns.cells()),
        ("GATES", relation.gates().len()),
        ("LOOKUPS", lookups),
        ("TUPLE", relation.table().map_or(0, |table| table.tuple.len())),
        ("GROUP", relation.degree() - 1),
        ("KEY_COLUMNS", key.fixed.len()),
        ("KEY_COMMITMENTS", key.header().len() + relation.to_bytes().len()),
        ("SHARED_WIRES", layout.wires().len() - columns.cells()),
        ("SHARED_HELPERS", layout.helpers().len() - lookups),
        ("ROUND_BYTES", SCALAR_BYTES * layout.nodes()),
        ("OPENING_BYTES", SCALAR_BYTES * opening_words),
        ("SECRETS", secrets),
        ("STRIDE", stride),
    ]
    .into()
}

pub(super) fn constants(key: &VerifyingKey) -> String {
    let digest = ("KEY_DIGEST", format!("0x{}", hex::encode(key.digest())));
    let values =
        sizes(key).into_iter().map(|(name, size)| (name, size.to_string())).chain([digest]);
    values.fold(super::body(include_str!("../../contracts/Shape.sol")), |source, (name, value)| {
        source.replace(&format!(" {name} = 0;"), &format!(" {name} = {value};"))
    })
}

/// Replaces each short loop that is marked as unrolled by a copy of its body for each `k`.
pub(super) fn unroll(source: &str, key: &VerifyingKey) -> String {
    let (sizes, mut lines, mut out) = (sizes(key), source.split_inclusive('\n'), String::new());
    while let Some(line) = lines.next() {
        let Some((indent, turns)) = marked_loop(line, &sizes) else {
            out += line;
            continue;
        };
        let end = format!("{indent}}}\n");
        let body = String::from_iter(lines.by_ref().take_while(|line| *line != end));
        for k in turns {
            let body = body.replace("(k,", &format!("({k},")).replace(" k)", &format!(" {k})"));
            out += &format!("{indent}{{\n{body}{end}");
        }
    }
    out
}

/// The indent and the range of a loop that starts on this line, if it is to be unrolled.
fn marked_loop<'a>(line: &'a str, sizes: &Sizes) -> Option<(&'a str, Range<usize>)> {
    let head = line.strip_suffix(") { k := add(k, 1) } { // unrolled\n")?;
    let (indent, range) = head.split_once("for { let k := ")?;
    let (start, end) = range.split_once(" } lt(k, ")?;
    let turns = start.parse().ok()?..*sizes.get(end)?;
    // With no copy, the compiler would warn of unused variables.
    (1..=MOST_UNROLLED).contains(&turns.len()).then_some((indent, turns))
}
