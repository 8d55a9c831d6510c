//! The function that `ShardproofVerifier.sol` leaves to a relation, as Solidity.

#![allow(clippy::arithmetic_side_effects, reason = "a relation's sizes are small")]

use super::statements::{Operation, Slot, Statement, Statements, Term};
use crate::Relation;
use crate::encoding::SCALAR_BYTES;

const LINE: &str = "\n            ";

/// The relation's polynomials as straight-line code.
pub(super) fn evaluate(relation: &Relation) -> String {
    let statements = Statements::of(relation);
    let (count, polynomials) = (statements.values, yul(&statements));
    format!(
        r#"
    function evaluate(uint256[] memory row, uint256 firstCell) internal pure override returns (uint256[] memory values) {{
        values = new uint256[]({count});
        uint256 p = MODULUS;
        assembly ("memory-safe") {{
            // The address is 0, but hides these values from `viaIR`, which would work them out again at
            // each use. And if it knew that `stored` is `shared`, it would keep every result on the stack.
            let stored := mload(0x40)
            mstore(iszero(row), p)
            p := mload(0)
            mstore(iszero(row), add(row, shl(5, firstCell)))
            let cells := mload(0)
            let shared := mload(0x40){polynomials}
        }}
    }}
"#
    )
}

/// About how many bytes the statements of [`evaluate`] compile to.
pub(super) fn compiled_bytes(relation: &Relation) -> usize {
    let code = yul(&Statements::of(relation));
    let statements = code.lines().filter_map(|line| line.split("//").next());
    let words = statements.flat_map(|line| line.split(|c: char| !c.is_ascii_alphanumeric()));
    let bytes = |word: &str| match word.chars().next() {
        None => 0,
        // A push, and five bytes for twelve digits.
        Some('0'..='9') => 1 + (5 * word.len()).div_ceil(12),
        Some(_) => 1,
    };
    words.map(bytes).sum()
}

fn yul(statements: &Statements) -> String {
    let line = |Statement { slot, term, name }: &Statement| {
        let comment = name.map(|name| format!(" // {name:?}")).unwrap_or_default();
        format!("{LINE}mstore({}, {}){comment}", address(*slot, "shared"), expression(term))
    };
    statements.list.iter().map(line).collect()
}

fn expression(term: &Term) -> String {
    match term {
        Term::Constant(value) => value.to_string(),
        Term::Load(slot) => format!("mload({})", address(*slot, "stored")),
        Term::Of(operation, operands) => match (operation, operands.each_ref().map(expression)) {
            (Operation::Add, [a, b]) => format!("addmod({a}, {b}, p)"),
            (Operation::Sub, [a, b]) => format!("addmod({a}, sub(p, {b}), p)"),
            (Operation::Mul, [a, b]) => format!("mulmod({a}, {b}, p)"),
        },
    }
}

fn address(slot: Slot, shared: &str) -> String {
    let (array, index) = match slot {
        Slot::Value(index) => ("values", index),
        Slot::Fixed(index) => ("row", index),
        Slot::Cell(index) => ("cells", index),
        Slot::Shared(index) => (shared, index),
    };
    format!("add({array}, {})", SCALAR_BYTES * (index + 1))
}
