//! A verifier that is too large for one contract: its parts, and the members of `Verifier` that use them.

#![allow(clippy::arithmetic_side_effects, reason = "a key's sizes are small")]

use sha3::{Digest, Keccak256};

use super::statements::Statements;
use super::{MAX_CONTRACT_BYTES, bytecode, literal};
use crate::VerifyingKey;

/// The opcode that a part of the key starts with.
const STOP: u8 = 0;

/// The code of each part: first those of the key, and then those that evaluate the relation.
pub(super) struct Parts {
    pub key: Vec<Vec<u8>>,
    pub relation: Vec<Vec<u8>>,
    /// How many results and intermediate results the frame has.
    pub values: usize,
    pub shared: usize,
}

impl Parts {
    pub fn of(key: &VerifyingKey) -> Self {
        let (bytes, statements) = (key.to_bytes(), Statements::of(&key.relation));
        Self {
            key: bytes.chunks(MAX_CONTRACT_BYTES - 1).map(|it| [&[STOP], it].concat()).collect(),
            relation: bytecode::contracts(&statements, key.relation.columns()),
            values: statements.values,
            shared: statements.shared,
        }
    }

    pub fn count(&self) -> usize {
        self.key.len() + self.relation.len()
    }

    fn numbered(&self) -> impl Iterator<Item = (usize, &Vec<u8>)> {
        self.key.iter().chain(&self.relation).enumerate()
    }

    /// The contracts `Part0`, `Part1` and so on.
    pub fn contracts(&self) -> String {
        let contract = |(index, code): (usize, &Vec<u8>)| {
            let what = if index < self.key.len() { "the key" } else { "the relation's code" };
            format!(
                r#"
/// A part of {what}.
contract Part{index} {{
    constructor() {{
        bytes memory code ={};
        assembly ("memory-safe") {{
            return(add(code, 32), mload(code))
        }}
    }}
}}
"#,
                literal(code)
            )
        };
        self.numbered().map(contract).collect()
    }

    pub fn members(&self) -> String {
        let (Self { values, shared, .. }, count) = (self, self.count());
        let fields: String = (0..count)
            .map(|index| format!("    address private immutable part{index};\n"))
            .collect();
        let check = |(index, code): (usize, &Vec<u8>)| {
            let hash = hex::encode(Keccak256::digest(code));
            format!("        check({index}, part{index}, 0x{hash});\n")
        };
        let sets: String =
            (0..count).map(|index| format!("        part{index} = parts[{index}];\n")).collect();
        let checks: String = self.numbered().map(check).collect();
        let reads: String = (0..self.key.len())
            .map(|index| format!("        extend(key, part{index});\n"))
            .collect();
        let runs: String = (self.key.len()..count)
            .map(|index| format!("        run(frame, part{index});\n"))
            .collect();
        format!(
            "{fields}
    constructor(address[{count}] memory parts) {{
{sets}        checkParts();
    }}

    function checkParts() private view {{
{checks}    }}

    function verifyingKey() public view override returns (bytes memory key) {{
        checkParts();
        key = new bytes(0);
{reads}    }}

    function evaluate(uint256[] memory row, uint256 firstCell) internal view override returns (uint256[] memory frame) {{
        frame = newFrame({values}, row, firstCell, {shared});
{runs}        shorten(frame, {values});
    }}
"
        )
    }
}
