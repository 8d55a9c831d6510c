//! The same verifier for Ethereum: `contracts/ShardproofVerifier.sol`, with a key and the code
//! of its relation.

mod relation;

use crate::VerifyingKey;
use crate::encoding::SCALAR_BYTES;

const PREAMBLE: &str = "// SPDX-License-Identifier: MIT OR Apache-2.0\npragma solidity ^0.8.25;\n";
const VERIFIER: &str = include_str!("../../contracts/ShardproofVerifier.sol");

/// One Solidity file whose contract `Verifier` accepts the proofs that [`crate::verify`] does.
pub fn solidity_verifier(key: &VerifyingKey) -> String {
    let VerifyingKey { log_rows, public_inputs, .. } = key;
    let warning = if key.insecure {
        "\n/// INSECURE: the setup came from a seed, and whoever knows it can forge proofs."
    } else {
        ""
    };
    let line = |word| format!("\n            hex\"{}\"", hex::encode(word));
    let words: String = key.to_bytes().chunks(SCALAR_BYTES).map(line).collect();
    let ((openings, scheme), verifier) = (key.opening.solidity(), body(VERIFIER));
    let relation = relation::functions(key);
    format!(
        "{PREAMBLE}{openings}{verifier}
/// For one circuit of 2^{log_rows} rows and {public_inputs} public inputs a witness.{warning}
contract Verifier is ShardproofVerifier, {scheme} {{
    function verifyingKey() public pure override returns (bytes memory) {{
        return{words};
    }}
{relation}}}
"
    )
}

/// A file of `contracts/` without its preamble and imports, to be pasted after those that it imports.
pub(crate) fn body(source: &str) -> String {
    let lines = source.trim_start_matches(PREAMBLE).split_inclusive('\n');
    lines.filter(|line| !line.starts_with("import ")).collect()
}
