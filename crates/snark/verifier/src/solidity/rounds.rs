//! The check of the sum-check's rounds, as Solidity. It is the verifier's hottest loop, so each
//! interpolation is written out.
//!
//! With nodes `0..=d`, the factors of nodes `a` and `d − a` multiply to `r·(r − d) + a·(d − a)`. So
//! Lagrange's terms are taken in those pairs, which saves a quarter of the multiplications.

#![allow(
    clippy::arithmetic_side_effects,
    clippy::indexing_slicing,
    reason = "a round has few nodes, and a weight for each"
)]

use crate::VerifyingKey;
use crate::encoding::SCALAR_BYTES;
use crate::sum_check::lagrange_weights;

pub(super) fn function(key: &VerifyingKey) -> String {
    let nodes = key.relation.alone().nodes();
    let count = if key.log_slots == 0 { "LOG_ROWS" } else { "mload(point)" };
    let line = |line: String| format!("\n                {line}");
    // One expression, since each assignment costs gas.
    let reduced = (0..nodes).map(|node| line(format!("    and(lt({}, p),", value(node))));
    let (reduced, ends) = (String::from_iter(reduced), ")".repeat(nodes));
    let interpolation = String::from_iter(interpolation(nodes).into_iter().map(line));
    format!(
        r#"
    function rounds(uint256[] memory point, uint256 start, bytes32 state, uint256 first)
        internal
        pure
        override
        returns (bytes32 next, uint256 eqZR, bool holds, uint256 sum)
    {{
        (eqZR, holds, sum) = (1, true, first);
        uint256 p = MODULUS;
        assembly ("memory-safe") {{
            // The address is 0, but hides the modulus from `viaIR`, which would put its 32 bytes at each use.
            mstore(iszero(point), p)
            p := mload(0)
            // The state that gives z stays at 0, and the one that moves on is in `scratch`.
            let scratch := mload(0x40)
            let message := add(scratch, 32)
            mstore(0, state)
            mstore(scratch, state)
            for {{ let i := 0 let offset := start }} iszero(eq(i, {count})) {{ offset := add(offset, ROUND_BYTES) }} {{
                calldatacopy(message, offset, ROUND_BYTES)
                mstore(scratch, keccak256(scratch, {absorbed}))
                mstore(message, 0)
                let r := mod(keccak256(scratch, 64), p)
                i := add(i, 1)
                mstore(add(point, shl(5, i)), r)
                mstore(32, i)
                let minusR := sub(p, r)
                r := add(r, p)
                // eq(z, r) = 1 − r + z·(r − (1 − r))
                eqZR := mulmod(eqZR, add(add(minusR, 1), mulmod(keccak256(0, 64), sub(r, add(minusR, 1)), p)), p)
                holds :={reduced}
                    and(eq(sum, addmod(calldataload(offset), calldataload(add(offset, 32)), p)), holds){ends}{interpolation}
            }}
            next := mload(scratch)
        }}
    }}
"#,
        absorbed = SCALAR_BYTES * (1 + nodes)
    )
}

fn value(node: usize) -> String {
    match node {
        0 => "calldataload(offset)".into(),
        _ => format!("calldataload(add(offset, {}))", SCALAR_BYTES * node),
    }
}

/// Leaves the round's value at `r` in `sum`. As in [`crate::interpolate`], that has the terms so far,
/// each times the factors of the nodes since. Here node `a` has the factor `a − r`.
fn interpolation(nodes: usize) -> Vec<String> {
    let (weights, d) = (lagrange_weights(nodes), nodes - 1);
    let weight = |a: usize| if d % 2 == 0 { weights[a] } else { -weights[a] };
    let factors = |a: usize| match d - 2 * a {
        0 => format!("add(minusR, {a})"),
        _ => format!("add(ends, {})", a * (d - a)),
    };
    // A pair's weights are equal if `d` is even, and opposite if it is odd.
    let pair = |a: usize| {
        let own = format!("mulmod({}, add(minusR, {}), p)", value(a), d - a);
        let other = match (d % 2, a) {
            (0, _) if 2 * a == d => return value(a),
            (0, _) => format!("add(minusR, {a})"),
            (_, 0) => "r".into(),
            _ => format!("sub(r, {a})"),
        };
        format!("add({own}, mulmod({}, {other}, p))", value(d - a))
    };
    let mut lines = vec![
        format!("let ends := mulmod(minusR, add(minusR, {d}), p)"),
        format!("sum := mulmod({}, {}, p)", weight(0), pair(0)),
    ];
    let mut earlier = String::from("ends");
    for a in 1..=d / 2 {
        if 1 < a && a < d / 2 {
            lines.push(format!("{}earlier := {earlier}", if a == 2 { "let " } else { "" }));
            earlier = "earlier".into();
        }
        let own = format!("mulmod(mulmod({}, {earlier}, p), {}, p)", weight(a), pair(a));
        let terms = format!("mulmod(sum, {}, p), {own}", factors(a));
        lines.push(match a < d / 2 {
            true => format!("sum := add({terms})"),
            false => format!("sum := addmod({terms}, p)"),
        });
        earlier = format!("mulmod({earlier}, {}, p)", factors(a));
    }
    lines
}
