//! Relations whose code does not fit in a contract, and so are deployed in parts.

use std::collections::BTreeMap;
use std::ops::{Mul, Sub};

use alloy_sol_types::{SolCall, SolError, sol};
use ark_ff::Field;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use revm::primitives::{Address, U256};
use shardproof_circuit::gadgets::Poseidon;
use shardproof_circuit::{Builder, Circuit, Requirement, Width, Witness};
use shardproof_conformance::reference::Instance;
use shardproof_conformance::{Case, circuits, forged, tampered};
use shardproof_prover::Scheme;
use shardproof_prover::fixture::drawn::{Drawn, Rows};
use shardproof_relation::{Expr, limits::MAX_DEGREE};
use shardproof_verifier::{ContractForm, Fr, solidity_verifier, solidity_verifier_as, verify};

use crate::chain::{Chain, PLENTY};
use crate::{calldata, check, solc, verifyCall};

sol! {
    function verifyingKey() returns (bytes);
    error WrongPart(uint256);
}

pub fn poseidon(left: u64) -> (Circuit, Witness) {
    let mut builder = Builder::new();
    let poseidon = Poseidon::new(&mut builder);
    let [left, right] = [builder.public_input(left.into()), builder.input(2.into())];
    let hash = poseidon.hash(&mut builder, left, right);
    builder.publish(hash);
    builder.finish().unwrap()
}

/// Each output is a sum of all the inputs, with constants of full size that differ.
pub fn dense(inputs: usize, outputs: usize) -> (Circuit, Witness) {
    let weight = |i: usize, j: usize| Fr::from((2 + i + 1000 * j) as u64).inverse().unwrap();
    let mut builder = Builder::new();
    let gate = builder.custom_gate(Width { fixed: 0, cells: inputs + outputs }, move |_, cells| {
        let sum = |j| (0..inputs).map(|i| Expr::constant(weight(i, j)) * cells[i].clone()).sum();
        (0..outputs).map(|j| Requirement::zero("sum", cells[inputs + j].clone() - sum(j))).collect()
    });
    let input = |i: usize| Fr::from(7 + i as u64);
    let output = |j| (0..inputs).map(|i| weight(i, j) * input(i)).sum();
    let values = (0..inputs).map(input).chain((0..outputs).map(output));
    for _ in 0..3 {
        let cells: Vec<_> = values.clone().map(|value| builder.input(value)).collect();
        builder.publish(cells[0]);
        builder.enable(gate, &[], &cells);
    }
    builder.finish().unwrap()
}

pub fn prove(name: &str, (circuit, witness): (Circuit, Witness)) -> Case {
    Instance::new(Scheme::Powers, &circuit, &[witness]).prove(name)
}

/// Proofs for relations drawn at random, with up to three witnesses.
pub fn drawn(count: u64) -> Vec<Case> {
    let case = |seed: u64| {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let drawn = Drawn::new(rng, 5, 1 + seed as usize % 3, Rows::Sound);
        let (circuit, witnesses) = drawn.circuit(rng);
        Instance::new(Scheme::Powers, &circuit, &witnesses).prove(&format!("drawn {seed}"))
    };
    (0..count).map(case).collect()
}

/// Of the contracts of one source. There are none if its verifier is whole.
pub fn deploy_parts(chain: &mut Chain, codes: &BTreeMap<String, Vec<u8>>) -> Vec<Address> {
    let parts = (0..).map_while(|index| codes.get(&format!("Part{index}")));
    parts.map(|code| chain.deploy(code.clone())).collect()
}

pub fn deploy(chain: &mut Chain, codes: &BTreeMap<String, Vec<u8>>) -> Address {
    let parts = deploy_parts(chain, codes);
    chain.deploy(with_parts(&codes["Verifier"], &parts))
}

/// The constructor's argument.
pub fn with_parts(verifier: &[u8], parts: &[Address]) -> Vec<u8> {
    verifier.iter().copied().chain(parts.iter().flat_map(|part| part.into_word())).collect()
}

pub fn accepts(chain: &mut Chain, verifier: Address, case: &Case) -> bool {
    let result = chain.send(verifier, calldata(case), PLENTY);
    assert!(result.is_success(), "{}: {result:?}", case.name);
    verifyCall::abi_decode_returns(result.output().unwrap()).unwrap()
}

#[test]
fn the_poseidon_gadget_is_verified() {
    let (circuit, witnesses) = (poseidon(0).0, [1, 2, 3].map(|left| poseidon(left).1));
    let cases = [1, 3].map(|count| {
        Instance::new(Scheme::Powers, &circuit, &witnesses[..count]).prove("poseidon")
    });
    assert_eq!(ContractForm::of(&cases[0].key), ContractForm::Split);
    println!("one witness and three: {:?} gas", check(&cases, true));

    // Each of these is proved as well as it can be, and breaks only gates.
    let honest = Instance::new(Scheme::Powers, &circuit, &witnesses[..2]);
    let locals = honest.layout.cells(1).skip(circuit.relation().columns().wired).step_by(9);
    let broken = locals.map(|column| {
        let mut table = honest.clone();
        table.rows[0][column] += Fr::ONE;
        table.prove("a wrong step")
    });
    check(&Vec::from_iter(broken), false);
}

#[test]
fn a_split_verifier_agrees_with_the_rust_verifier() {
    let valid = circuits::valid();
    let mut cases = Vec::from_iter(valid.iter().flat_map(|case| {
        let changed = if case.name == "powers-lookups" { tampered::fields(case) } else { vec![] };
        [case.clone()].into_iter().chain(changed)
    }));
    cases.extend(forged::all().into_iter().map(|(case, _)| case).chain(drawn(8)));
    let groups: Vec<_> = cases.chunk_by(|a, b| a.key == b.key).collect();
    let source = |group: &&[Case]| solidity_verifier_as(&group[0].key, ContractForm::Split);
    let chain = &mut Chain::new();
    let codes = solc::compile_all(&Vec::from_iter(groups.iter().map(source)));
    for (codes, group) in codes.iter().zip(groups) {
        let verifier = deploy(chain, codes);
        for case in group {
            let decoded = case.decode();
            let holds =
                decoded.is_ok_and(|(public, proof)| verify(&case.key, &public, &proof).is_ok());
            assert_eq!(accepts(chain, verifier, case), holds, "{}", case.name);
        }
    }
}

#[test]
fn a_verifier_takes_only_its_own_parts_in_their_order() {
    let case = prove("dense", dense(36, 36));
    let (chain, codes) =
        (&mut Chain::new(), &solc::compile_all(&[solidity_verifier(&case.key)])[0]);
    let parts = deploy_parts(chain, codes);
    assert!(parts.len() >= 5, "both the key and the code take several");
    for at in 0..parts.len() {
        for other in [parts[(at + 1) % parts.len()], Address::ZERO] {
            let mut wrong = parts.clone();
            wrong[at] = other;
            assert_eq!(chain.try_deploy(with_parts(&codes["Verifier"], &wrong)), None);
        }
    }
    let verifier = chain.deploy(with_parts(&codes["Verifier"], &parts));
    let key = chain.send(verifier, verifyingKeyCall {}.abi_encode(), PLENTY);
    let key = verifyingKeyCall::abi_decode_returns(key.output().unwrap()).unwrap();
    assert_eq!(key, case.key.to_bytes());
    assert!(accepts(chain, verifier, &case));
    let mut other = case.clone();
    other.public[0][31] ^= 1;
    assert!(!accepts(chain, verifier, &other));

    // A deployer who skipped the constructor could do this before it registers a false statement.
    let spares = deploy_parts(chain, codes);
    for (at, &part) in parts.iter().enumerate() {
        chain.replace_code(part, spares[(at + 1) % parts.len()]);
        let result = chain.send(verifier, calldata(&case), PLENTY);
        assert!(!result.is_success() || result.output().unwrap().last() == Some(&0), "part {at}");
        let result = chain.send(verifier, verifyingKeyCall {}.abi_encode(), PLENTY);
        assert_eq!(result.output().unwrap()[..], WrongPart(U256::from(at)).abi_encode());
        chain.replace_code(part, spares[at]);
    }
    assert!(accepts(chain, verifier, &case));
}

/// The interpolation of a round is written out for its degree.
#[test]
fn a_gate_may_have_any_degree() {
    let of_degree = |degree: usize| {
        let mut builder = Builder::new();
        let gate = builder.custom_gate(Width { fixed: 0, cells: 2 }, move |_, cells| {
            let power = (2..degree).fold(cells[0].clone(), |all, _| all * cells[0].clone());
            vec![Requirement::zero("power", power - cells[1].clone())]
        });
        for base in (2..7).map(Fr::from) {
            let cells = [base, base.pow([degree as u64 - 1])].map(|it| builder.public_input(it));
            builder.enable(gate, &[], &cells);
        }
        let case = prove("power", builder.finish().unwrap());
        assert_eq!(case.key.relation.degree(), degree);
        case
    };
    check(&Vec::from_iter((4..=MAX_DEGREE).map(of_degree)), true);
}

/// Where the modulus lies on the stack depends on the side that each operation hangs on.
#[test]
fn an_operation_may_be_either_operand_of_another_at_any_depth() {
    const DEPTH: usize = 4;
    const GATES: usize = 1 << DEPTH;
    /// The gate's number gives the sides, and its own input keeps it from sharing any operation.
    /// A linear gate would be zero at the verifier's point too, and so would pass if it were skipped.
    fn nest<T: Clone + Sub<Output = T> + Mul<Output = T>>(gate: usize, inputs: &[T]) -> T {
        let step = |inner: T, level: usize| match gate >> level & 1 {
            0 => inner - inputs[level].clone(),
            _ => inputs[level].clone() - inner,
        };
        (0..DEPTH).fold(inputs[DEPTH + 1 + gate].clone() * inputs[DEPTH].clone(), step)
    }
    let inputs =
        Vec::from_iter((0..=DEPTH + GATES).map(|i| Fr::from(2 + i as u64).inverse().unwrap()));
    let (mut builder, outputs) = (Builder::new(), inputs.len());
    let gate = builder.custom_gate(Width { fixed: 0, cells: outputs + GATES }, move |_, cells| {
        let difference = |j| nest(j, cells) - cells[outputs + j].clone();
        (0..GATES).map(|j| Requirement::zero("nested", difference(j))).collect()
    });
    let values = inputs.iter().copied().chain((0..GATES).map(|j| nest(j, &inputs)));
    let cells: Vec<_> = values.map(|value| builder.input(value)).collect();
    builder.publish(cells[0]);
    builder.enable(gate, &[], &cells);
    let (case, chain) = (prove("nested", builder.finish().unwrap()), &mut Chain::new());
    let codes = solc::compile_all(&[solidity_verifier_as(&case.key, ContractForm::Split)]);
    let verifier = deploy(chain, &codes[0]);
    let result = chain.send(verifier, calldata(&case), PLENTY);
    assert_eq!(verifyCall::abi_decode_returns(result.output().unwrap()), Ok(true));
}
