//! A relation's statements as the code of contracts of their own, for `contracts/InParts.sol` to call.
//!
//! We write the bytecode ourselves, so that its size and its hash depend on no compiler.

#![allow(clippy::arithmetic_side_effects, reason = "a relation's sizes are small")]

use ark_ff::{BigInteger, PrimeField};
use shardproof_relation::Columns;

use super::MAX_CONTRACT_BYTES;
use super::statements::{Operation, Slot, Statement, Statements, Term};
use crate::Fr;
use crate::encoding::SCALAR_BYTES;

const SUB: u8 = 0x03;
const ADDMOD: u8 = 0x08;
const MULMOD: u8 = 0x09;
const CALLDATASIZE: u8 = 0x36;
const CALLDATACOPY: u8 = 0x37;
const MLOAD: u8 = 0x51;
const MSTORE: u8 = 0x52;
const PUSH0: u8 = 0x5f;
const DUP1: u8 = 0x80;
const RETURN: u8 = 0xf3;

const RETURN_FRAME: [u8; 3] = [CALLDATASIZE, PUSH0, RETURN];

/// Contracts to be called in turn. Each copies the frame to its memory, keeps the modulus at the
/// bottom of its stack, runs as many statements as fit, and returns the frame.
pub(super) fn contracts(statements: &Statements, columns: Columns) -> Vec<Vec<u8>> {
    let mut start = vec![CALLDATASIZE, PUSH0, PUSH0, CALLDATACOPY];
    push(&mut start, &Fr::MODULUS.to_bytes_be());
    let frame = Frame { values: statements.values, columns };
    let (mut contracts, mut open) = (Vec::new(), start.clone());
    for Statement { slot, term, .. } in &statements.list {
        let mut code = Vec::new();
        frame.compute(&mut code, term, 0);
        frame.access(&mut code, *slot, MSTORE);
        if open.len() + code.len() + RETURN_FRAME.len() > MAX_CONTRACT_BYTES {
            contracts.push(std::mem::replace(&mut open, start.clone()));
        }
        open.extend(code);
    }
    contracts.push(open);
    contracts.iter_mut().for_each(|code| code.extend(RETURN_FRAME));
    contracts
}

/// As `newFrame` lays it out.
struct Frame {
    values: usize,
    columns: Columns,
}

impl Frame {
    /// Leaves the term's value on the stack, where `above` words lie on the modulus.
    fn compute(&self, code: &mut Vec<u8>, term: &Term, above: u8) {
        match term {
            Term::Constant(value) => push(code, &value.into_bigint().to_bytes_be()),
            Term::Load(slot) => self.access(code, *slot, MLOAD),
            Term::Of(operation, operands) => {
                let [a, b] = &**operands;
                code.push(DUP1 + above);
                self.compute(code, b, above + 1);
                if let Operation::Sub = operation {
                    code.extend([DUP1 + 1, SUB]);
                }
                self.compute(code, a, above + 2);
                code.push(if let Operation::Mul = operation { MULMOD } else { ADDMOD });
            }
        }
    }

    fn access(&self, code: &mut Vec<u8>, slot: Slot, opcode: u8) {
        let word = match slot {
            Slot::Value(index) => index,
            Slot::Fixed(index) => self.values + index,
            Slot::Cell(index) => self.values + self.columns.fixed + index,
            Slot::Shared(index) => self.values + self.columns.fixed + self.columns.cells() + index,
        };
        push(code, &(SCALAR_BYTES * word).to_be_bytes());
        code.push(opcode);
    }
}

/// A big-endian number of at most 32 bytes.
fn push(code: &mut Vec<u8>, number: &[u8]) {
    let digits = Vec::from_iter(number.iter().skip_while(|&&byte| byte == 0));
    code.push(digits.iter().fold(PUSH0, |opcode, _| opcode + 1));
    code.extend(digits);
}
