//! Programs that no compiler makes from a short source, or that none should make.

use std::io::Write;

use acvm::FieldElement;
use acvm::acir::circuit::opcodes::{
    AcirFunctionId, BlackBoxFuncCall as Call, BlockId, BlockType, FunctionInput, MemOp,
};
use acvm::acir::circuit::{Opcode, PublicInputs};
use acvm::acir::native_types::{Expression, Witness};
use base64::{Engine, prelude::BASE64_STANDARD};
use flate2::write::GzEncoder;
use serde_json::json;

use super::{Constraints, Form, Function, program, r1cs, values};

const X: Witness = Witness(0);
const INPUT: FunctionInput<FieldElement> = FunctionInput::Witness(X);

#[track_caller]
fn refuses(opcodes: Vec<Opcode<FieldElement>>, what: &str) {
    let error =
        program(vec![Function { opcodes, ..Function::default() }]).err().unwrap().to_string();
    assert!(error.contains(what) && error.contains("not supported"), "{error}");
}

#[test]
fn other_black_boxes_are_refused_by_name() {
    macro_rules! ecdsa {
        ($curve:ident) => {
            Call::$curve {
                public_key_x: [INPUT; 32].into(),
                public_key_y: [INPUT; 32].into(),
                signature: [INPUT; 64].into(),
                hashed_message: [INPUT; 32].into(),
                predicate: INPUT,
                output: X,
            }
        };
    }
    let ([iv, key], predicate) = ([(); 2].map(|()| [INPUT; 16].into()), INPUT);
    let (verification_key, proof, public_inputs, proof_type) = Default::default();
    let recursion = Call::RecursiveAggregation {
        verification_key,
        proof,
        public_inputs,
        key_hash: INPUT,
        proof_type,
        predicate,
    };
    for (call, what) in [
        (ecdsa!(EcdsaSecp256k1), "`ecdsa_secp256k1`"),
        (ecdsa!(EcdsaSecp256r1), "`ecdsa_secp256r1`"),
        (Call::AES128Encrypt { inputs: vec![], iv, key, outputs: vec![] }, "`aes128_encrypt`"),
        (recursion, "`recursive_aggregation`"),
        (Call::XOR { lhs: INPUT, rhs: INPUT, num_bits: 254, output: X }, "`xor` on whole"),
        (Call::Poseidon2Permutation { inputs: vec![INPUT; 4], outputs: vec![X] }, "four"),
        (
            Call::MultiScalarMul {
                points: vec![INPUT; 2],
                scalars: vec![],
                predicate,
                outputs: (X, X),
            },
            "a scalar for each",
        ),
    ] {
        refuses(vec![Opcode::BlackBoxFuncCall(call)], what);
    }
}

#[test]
fn malformed_memory_and_calls_are_refused() {
    let block_id = BlockId::new(0);
    let make = |block_type| Opcode::MemoryInit { block_id, init: vec![X], block_type };
    refuses(vec![make(BlockType::ReturnData)], "the data bus");
    refuses(vec![make(BlockType::Memory); 2], "twice");
    refuses(vec![Opcode::MemoryOp { block_id, op: MemOp::read_at_mem_index(X, X) }], "before");
    let call = |id, inputs| {
        let id = AcirFunctionId::new(id);
        vec![Opcode::Call { id, inputs, outputs: vec![], predicate: Expression::one() }]
    };
    refuses(call(1, vec![]), "fits no function");
    refuses(call(0, vec![X]), "fits no function");
    refuses(call(0, vec![]), "call themselves");
    let doubling = |id| [call(id, vec![]), call(id, vec![])].concat();
    let bodies = (1..50).map(doubling).chain([vec![]]);
    let functions = bodies.map(|opcodes| Function { opcodes, ..Function::default() });
    assert!(program(functions.collect()).err().unwrap().to_string().contains("about 1.1e15 rows"));
}

#[test]
fn a_public_parameter_that_is_returned_is_stated_twice_alike() {
    let [public_parameters, return_values] = [(); 2].map(|()| PublicInputs([X].into()));
    let main = Function { public_parameters, return_values, ..Function::default() };
    let program = program(vec![main]).unwrap();
    let witness = program.assign(&program.run(vec![7u32.into()]).unwrap(), Form::R1cs).unwrap();
    assert_eq!(values(&witness), [1, 7, 7].map(Into::into));
    let constraints = Constraints::read(&r1cs(&program, Form::R1cs));
    assert!(constraints.hold(&values(&witness)) && !constraints.hold(&[1, 7, 8].map(Into::into)));
}

#[test]
fn a_small_file_that_unpacks_to_over_a_gibibyte_is_refused() {
    let mut mebibyte = GzEncoder::new(Vec::new(), Default::default());
    mebibyte.write_all(&vec![0; 1 << 20]).unwrap();
    let packed = mebibyte.finish().unwrap().repeat(1025);
    let file = tempfile::NamedTempFile::new().unwrap();
    let abi = json!({ "parameters": [], "return_type": null, "error_types": {} });
    let artifact = json!({ "abi": abi, "bytecode": BASE64_STANDARD.encode(&packed) });
    serde_json::to_writer(&file, &artifact).unwrap();

    let as_witness = program(vec![Function::default()]).unwrap().witness(&packed, Form::R1cs).err();
    for error in [as_witness, crate::Program::open(&file).err()] {
        assert!(error.unwrap().to_string().contains("more than 1 GiB"));
    }
}
