//! What a program may not have. All of it is refused when the program is read.

use std::collections::HashSet;

use acvm::FieldElement;
use acvm::acir::circuit::Opcode;
use acvm::acir::circuit::opcodes::{BlackBoxFuncCall as Call, BlockId};
use shardproof_circuit::MAX_GATES;

use crate::gadgets::{bits::MAX_BITS, poseidon2::WIDTH};
use crate::lookups::estimate::least_rows;
use crate::lowering::Function;
use crate::source::Sources;
use crate::{Error, Result, error::ensure};

/// Calls are inlined, so no function can call itself.
const MAX_DEPTH: usize = 64;

pub fn check(functions: &[Function], sources: &Sources) -> Result<()> {
    ensure!(!functions.is_empty(), "it has no function");
    for (number, function) in functions.iter().enumerate() {
        let mut blocks = HashSet::new();
        for (at, opcode) in function.opcodes.iter().enumerate() {
            if let Some(what) = unsupported(opcode, functions, &mut blocks) {
                let place = sources.of_opcode(number, at);
                return Err(Error::Malformed(format!("{what} is not supported{place}")));
            }
        }
    }
    let mut callers = HashSet::from([0]);
    for _ in 0..=MAX_DEPTH {
        let opcodes = callers.iter().flat_map(|&number: &usize| &functions[number].opcodes);
        let callee = |opcode: &Opcode<_>| match opcode {
            Opcode::Call { id, .. } => Some(id.as_usize()),
            _ => None,
        };
        callers = opcodes.filter_map(callee).collect();
    }
    ensure!(
        callers.is_empty(),
        "`#[fold]` functions that call themselves, or nest over {MAX_DEPTH} deep, are not supported"
    );
    let rows = least_rows(functions);
    ensure!(
        rows <= MAX_GATES as f64,
        "with its calls inlined it has about {rows:.1e} rows, and over {MAX_GATES} are not supported"
    );
    Ok(())
}

fn unsupported(
    opcode: &Opcode<FieldElement>,
    functions: &[Function],
    blocks: &mut HashSet<BlockId>,
) -> Option<String> {
    let (is_fine, what) = match opcode {
        Opcode::AssertZero(_) | Opcode::BrilligCall { .. } => return None,
        Opcode::BlackBoxFuncCall(call) => {
            return unsupported_form(call)
                .map(|form| format!("the black box `{}`{form}", call.name()));
        }
        Opcode::MemoryInit { block_type, .. } if block_type.is_databus() => {
            (false, "the data bus, of `call_data` and `return_data`,")
        }
        Opcode::MemoryInit { block_id, .. } => (blocks.insert(*block_id), "making an array twice"),
        Opcode::MemoryOp { block_id, .. } => {
            (blocks.contains(block_id), "using an array before it is made")
        }
        Opcode::Call { id, inputs, outputs, .. } => {
            let fits = |callee: &Function| {
                let parameters = callee.circuit_arguments().into_iter().map(|it| it.as_usize());
                parameters.eq(0..inputs.len()) && callee.return_values.0.len() == outputs.len()
            };
            (functions.get(id.as_usize()).is_some_and(fits), "a call that fits no function")
        }
    };
    (!is_fine).then(|| what.into())
}

fn unsupported_form(call: &Call<FieldElement>) -> Option<&'static str> {
    match call {
        Call::AES128Encrypt { .. }
        | Call::EcdsaSecp256k1 { .. }
        | Call::EcdsaSecp256r1 { .. }
        | Call::RecursiveAggregation { .. } => Some(""),
        Call::AND { num_bits, .. } | Call::XOR { num_bits, .. } => {
            (*num_bits as usize > MAX_BITS).then_some(" on whole field elements")
        }
        Call::Poseidon2Permutation { inputs, outputs } => {
            ([inputs.len(), outputs.len()] != [WIDTH; 2]).then_some(" on other than four elements")
        }
        Call::MultiScalarMul { points, scalars, .. } => (points.len() != scalars.len()
            || points.len() % 2 == 1)
            .then_some(" without a scalar for each point"),
        Call::RANGE { .. }
        | Call::Blake2s { .. }
        | Call::Blake3 { .. }
        | Call::EmbeddedCurveAdd { .. }
        | Call::Keccakf1600 { .. }
        | Call::Sha256Compression { .. } => None,
    }
}
