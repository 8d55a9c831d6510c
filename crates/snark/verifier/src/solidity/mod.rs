//! The same verifier for Ethereum: `contracts/ShardproofVerifier.sol`, with a key and its
//! relation, in one contract or in several.

mod bytecode;
mod cost;
mod parts;
mod relation;
mod rounds;
mod shape;
mod statements;

pub use cost::{ContractForm, MAX_CONTRACT_BYTES, MAX_TRANSACTION_GAS};

use crate::VerifyingKey;
use crate::encoding::SCALAR_BYTES;

const PREAMBLE: &str = "// SPDX-License-Identifier: MIT OR Apache-2.0\npragma solidity ^0.8.25;\n";
const VERIFIER: &str = include_str!("../../contracts/ShardproofVerifier.sol");
const ONE_SLOT: &str = include_str!("../../contracts/OneSlot.sol");
const STACKED: &str = include_str!("../../contracts/Stacked.sol");
const IN_PARTS: &str = include_str!("../../contracts/InParts.sol");

/// One Solidity file whose contract `Verifier` accepts the proofs that [`crate::verify`] does.
/// It has the form that [`ContractForm::of`] gives, which says how to deploy it.
pub fn solidity_verifier(key: &VerifyingKey) -> String {
    solidity_verifier_as(key, ContractForm::of(key))
}

/// The same in a given form, which may be too large to deploy.
pub fn solidity_verifier_as(key: &VerifyingKey, form: ContractForm) -> String {
    let VerifyingKey { log_rows, public_inputs, .. } = key;
    let warning = if key.insecure {
        "\n/// INSECURE: the setup came from a seed, and whoever knows it can forge proofs."
    } else {
        ""
    };
    let (openings, scheme) = key.opening.solidity();
    let (steps, slots) =
        if key.log_slots == 0 { (ONE_SLOT, "OneSlot") } else { (STACKED, "Stacked") };
    let verifier = shape::unroll(&(openings + &body(VERIFIER) + &body(steps)), key);
    let (before, base, members) = if form == ContractForm::Whole {
        let (words, evaluate) = (literal(&key.to_bytes()), relation::evaluate(&key.relation));
        let members = format!(
            "    function verifyingKey() public pure override returns (bytes memory) {{
        return{words};
    }}
{evaluate}"
        );
        (String::new(), "ShardproofVerifier", members)
    } else {
        let parts = parts::Parts::of(key);
        ([body(IN_PARTS), parts.contracts()].concat(), "InParts", parts.members())
    };
    let (shape, rounds) = (shape::constants(key), rounds::function(key));
    format!(
        "{PREAMBLE}{shape}{verifier}{before}
/// For one circuit of 2^{log_rows} rows and {public_inputs} public inputs a witness.{warning}
contract Verifier is {base}, {slots}, {scheme} {{
{members}{rounds}}}
"
    )
}

/// A Solidity literal, with a word on each line.
fn literal(bytes: &[u8]) -> String {
    let line = |word| format!("\n            hex\"{}\"", hex::encode(word));
    bytes.chunks(SCALAR_BYTES).map(line).collect()
}

/// A file of `contracts/` without its preamble and imports, to be pasted after those that it imports.
pub(crate) fn body(source: &str) -> String {
    let lines = source.trim_start_matches(PREAMBLE).split_inclusive('\n');
    lines.filter(|line| !line.starts_with("import ")).collect()
}
