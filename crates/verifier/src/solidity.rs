//! The same verifier for Ethereum: `contracts/ShardproofVerifier.sol`, with a key.

use crate::VerifyingKey;
use crate::encoding::SCALAR_BYTES;

const VERIFIER: &str = include_str!("../../../contracts/ShardproofVerifier.sol");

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
    format!(
        "{VERIFIER}
/// For one circuit of 2^{log_rows} rows and {public_inputs} public inputs.{warning}
contract Verifier is ShardproofVerifier {{
    function verifyingKey() public pure override returns (bytes memory) {{
        return{words};
    }}
}}
"
    )
}
