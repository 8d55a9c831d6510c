//! Values and sizes at a limit, which random programs meet too seldom.

use std::{array, collections::BTreeMap};

use acvm::acir::circuit::opcodes::{AcirFunctionId, BlackBoxFuncCall as Call, FunctionInput};
use acvm::acir::circuit::{Opcode, PublicInputs};

use super::*;

fn witnesses<const N: usize>(first: u32) -> [Witness; N] {
    array::from_fn(|at| Witness(first + at as u32))
}

/// `main` has one opcode, and calls a function that does nothing. The forger can prove it with any
/// one parameter just below the `bound`, and with none at it.
fn each_parameter_is_below(bound: u128, opcode: Opcode<FieldElement>, [inputs, outputs]: [u32; 2]) {
    let [public_parameters, return_values] =
        [0..inputs, inputs..inputs + outputs].map(|it| PublicInputs(it.map(Witness).collect()));
    let main =
        Function { opcodes: vec![opcode], public_parameters, return_values, ..Function::default() };
    let program = program(vec![main, Function::default()]).unwrap();
    let mut constraints = Constraints::read(&r1cs(&program, Form::Lookups));
    constraints.1 = maps::read(&program.circuit_with_lookups().unwrap());
    for (at, value) in (0..inputs).flat_map(|at| [(at, bound - 1), (at, bound)]) {
        let given = BTreeMap::from([(Witness(at), value.into())]);
        let honest = values(&program.assign(&[given.into()], Form::Lookups).unwrap());
        let rng = &mut ChaCha8Rng::seed_from_u64(0);
        let forged = constraints.forge(&honest, inputs as usize + 1, rng, &mut |_| false);
        assert_eq!(forged.is_some(), value < bound, "parameter {at} is {value}");
    }
}

#[test]
fn each_input_of_a_hash_is_a_word() {
    let sha256 = Call::Sha256Compression {
        inputs: witnesses(0).map(FunctionInput::Witness).into(),
        hash_values: witnesses(16).map(FunctionInput::Witness).into(),
        outputs: witnesses(24).into(),
    };
    each_parameter_is_below(1 << 32, Opcode::BlackBoxFuncCall(sha256), [24, 8]);
    let inputs = witnesses(0).map(FunctionInput::Witness).into();
    let keccak = Call::Keccakf1600 { inputs, outputs: witnesses(25).into() };
    each_parameter_is_below(1 << 64, Opcode::BlackBoxFuncCall(keccak), [25, 25]);
}

#[test]
fn the_predicate_of_a_call_is_a_bit() {
    let (id, predicate) = (AcirFunctionId::new(1), Witness(0).into());
    each_parameter_is_below(
        2,
        Opcode::Call { id, inputs: vec![], outputs: vec![], predicate },
        [1, 0],
    );
}

#[test]
fn a_sum_may_have_more_terms_than_a_quintic_constraint() {
    let (one, all) = (FieldElement::from(1u32), (0..17_000).map(Witness));
    let sum = acvm::acir::native_types::Expression {
        mul_terms: all.clone().map(|it| (one, Witness(0), it)).collect(),
        linear_combinations: all.clone().map(|it| (one, it)).collect(),
        q_c: -FieldElement::from(34_000u32),
    };
    let main = Function { opcodes: vec![Opcode::AssertZero(sum)], ..Function::default() };
    let program = program(vec![main]).unwrap();
    let circuit = program.circuit_with_lookups().unwrap();
    for second in [1u32, 2] {
        let mut given = BTreeMap::from_iter(all.clone().map(|it| (it, one)));
        given.insert(Witness(1), second.into());
        let witness = program.assign(&[given.into()], Form::Lookups).unwrap();
        assert_eq!(circuit.first_failure(&witness).unwrap().is_none(), second == 1);
    }
}
