//! The functions that `ShardproofVerifier.sol` leaves to a relation, as Solidity.

#![allow(
    clippy::arithmetic_side_effects,
    clippy::indexing_slicing,
    reason = "a relation's sizes are small, and its references in range"
)]

use std::fmt::Write;

use shardproof_relation::{Node, NodeId};

use crate::encoding::SCALAR_BYTES;
use crate::sum_check::lagrange_weights;
use crate::{Relation, VerifyingKey};

/// The magic word and the three numbers that come before a key's relation.
const HEADER_BYTES: usize = 4 * SCALAR_BYTES;
/// Deeper expressions would put variables beyond the sixteen places of the stack that code can reach.
const MAX_NESTING: usize = 3;
const LINE: &str = "\n            ";

/// Those that every form of the contract has.
pub(super) fn functions(key: &VerifyingKey) -> String {
    let (relation, columns) = (&key.relation, key.relation.columns());
    let tuple = relation.table().map_or(0, |table| table.tuple.len());
    let shape = [
        ("fixedColumns", columns.fixed),
        ("wired", columns.wired),
        ("cells", columns.cells()),
        ("gates", relation.gates().len()),
        ("lookups", relation.lookups().len()),
        ("tuple", tuple),
        ("degree", relation.degree()),
        ("maxWitnesses", key.max_witnesses()),
    ];
    let shape = shape.map(|(name, value)| format!("{LINE}{name}: {value}")).join(",");
    let (offset, commitments) = (HEADER_BYTES + relation.to_bytes().len(), key.fixed.len());
    let lagrange = lagrange(relation.alone().nodes());
    format!(
        r#"
    function fixedCommitments(bytes memory) internal pure override returns (uint256, uint256) {{
        return ({offset}, {commitments});
    }}

    function shape() internal pure override returns (Shape memory) {{
        return Shape({{{shape}
        }});
    }}

    function interpolate(uint256 offset, uint256 r) internal pure override returns (uint256 sum, bool reduced) {{
        assembly ("memory-safe") {{
            let p := P
            let earlier := 1
            let value
            reduced := 1{lagrange}
        }}
    }}
"#
    )
}

/// The relation's polynomials as straight-line code.
pub(super) fn evaluate(relation: &Relation) -> String {
    let tuple = relation.table().map_or(0, |table| table.tuple.len());
    let (count, polynomials) = polynomials(relation, tuple);
    format!(
        r#"
    function evaluate(uint256[] memory row, uint256 firstCell) internal pure override returns (uint256[] memory values) {{
        values = new uint256[]({count});
        assembly ("memory-safe") {{
            let p := P
            let cells := add(row, shl(5, firstCell))
            let shared := mload(0x40){polynomials}
        }}
    }}
"#
    )
}

/// About how many bytes the statements of [`evaluate`] compile to.
pub(super) fn compiled_bytes(relation: &Relation) -> usize {
    let tuple = relation.table().map_or(0, |table| table.tuple.len());
    let (_, code) = polynomials(relation, tuple);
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

/// How many values `evaluate` gives, and the statements that store them.
fn polynomials(relation: &Relation, tuple: usize) -> (usize, String) {
    let gates = relation.gates().iter().map(|gate| (Some(gate.polynomial), gate.name.as_str()));
    let lookups = relation.lookups().iter().map(|lookup| (&lookup.entry, lookup.name.as_str()));
    let entries = relation.table().map(|table| (table, "the table")).into_iter().chain(lookups);
    let outputs: Vec<(Option<NodeId>, &str)> = gates
        .chain(entries.flat_map(|(entry, name)| {
            let values = (0..tuple).map(|at| entry.tuple.get(at).copied());
            [Some(entry.selector)].into_iter().chain(values).map(move |node| (node, name))
        }))
        .collect();

    let nodes = relation.polynomials().nodes();
    let mut uses = vec![0; nodes.len()];
    let operands = nodes.iter().flat_map(|node| match *node {
        Node::Add(a, b) | Node::Sub(a, b) | Node::Mul(a, b) => vec![a, b],
        _ => Vec::new(),
    });
    operands
        .chain(outputs.iter().filter_map(|output| output.0))
        .for_each(|id| uses[id.index()] += 1);

    // What is used once is written where it is used, and the rest is kept in free memory.
    let (mut code, mut terms, mut kept) = (String::new(), Vec::<(String, usize)>::new(), 0);
    let word = |array: &str, index: usize| format!("add({array}, {})", SCALAR_BYTES * (index + 1));
    for (node, uses) in nodes.iter().zip(uses) {
        let nested = |a: NodeId, b: NodeId, write: fn(&str, &str) -> String| {
            let ((a, a_depth), (b, b_depth)) = (&terms[a.index()], &terms[b.index()]);
            (write(a, b), 1 + a_depth.max(b_depth))
        };
        let (term, depth) = match *node {
            Node::Constant(value) => (value.to_string(), 1),
            Node::Fixed(column) => (format!("mload({})", word("row", column.into())), 0),
            Node::Cell(column) => (format!("mload({})", word("cells", column.into())), 0),
            Node::Add(a, b) => nested(a, b, |a, b| format!("addmod({a}, {b}, p)")),
            Node::Sub(a, b) => nested(a, b, |a, b| format!("addmod({a}, sub(p, {b}), p)")),
            Node::Mul(a, b) => nested(a, b, |a, b| format!("mulmod({a}, {b}, p)")),
        };
        terms.push(if depth == MAX_NESTING || (depth > 0 && uses > 1) {
            let place = word("shared", kept);
            kept += 1;
            _ = write!(code, "{LINE}mstore({place}, {term})");
            (format!("mload({place})"), 0)
        } else {
            (term, depth)
        });
    }
    for (index, (node, name)) in outputs.iter().enumerate() {
        if let Some((term, _)) = node.map(|node| &terms[node.index()]) {
            _ = write!(code, "{LINE}mstore({}, {term}) // {name:?}", word("values", index));
        }
    }
    (outputs.len(), code)
}

/// As [`crate::interpolate`], with its loop unrolled.
fn lagrange(nodes: usize) -> String {
    let node = |(node, weight): (usize, _)| {
        [
            format!("value := calldataload(add(offset, {}))", SCALAR_BYTES * node),
            "reduced := and(reduced, lt(value, p))".into(),
            format!(
                "sum := addmod(mulmod(sum, r, p), mulmod(mulmod(value, {weight}, p), earlier, p), p)"
            ),
            "earlier := mulmod(earlier, r, p)".into(),
            "r := addmod(r, sub(p, 1), p)".into(),
        ]
    };
    let lines = lagrange_weights(nodes).iter().enumerate().flat_map(node);
    lines.map(|line| format!("{LINE}{line}")).collect()
}
