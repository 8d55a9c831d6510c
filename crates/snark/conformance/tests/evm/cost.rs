//! The estimates of `shardproof inspect` and `contract`, against the compiler and the EVM.
//! `--nocapture` shows both.

use ark_ff::Field;
use revm::primitives::TxKind;
use shardproof_circuit::gadgets::{Bitwise, Operation, Range, Sha256};
use shardproof_circuit::{Builder, Circuit, Requirement, Width, Witness};
use shardproof_conformance::reference::Instance;
use shardproof_conformance::{Case, vectors};
use shardproof_prover::{Keys, Schedule, Scheme, Setup};
use shardproof_relation::Expr;
use shardproof_verifier::{ContractForm, Fr, MAX_TRANSACTION_GAS, solidity_verifier};

use crate::chain::Chain;
use crate::large::{dense, deploy_parts, drawn, poseidon, prove, with_parts};
use crate::tangled::tangled;
use crate::{calldata, solc};

/// Public inputs of full size.
fn inputs(count: u64) -> (Circuit, Witness) {
    let mut builder = Builder::new();
    for index in 0..count {
        let input = builder.public_input(Fr::from(index + 3).inverse().unwrap());
        builder.mul(input, input);
    }
    builder.finish().unwrap()
}

/// The gates of the SHA-256 gadget, with smaller tables.
fn logic() -> (Circuit, Witness) {
    let mut builder = Builder::new();
    let (mut bitwise, mut range) = (Bitwise::new(&mut builder, 12), Range::new(&mut builder, 3));
    let [a, b] = [0x9d5, 0xe7b].map(|word| builder.input(word.into()));
    let xor = bitwise.apply(&mut builder, Operation::Xor, a, b);
    let sum = builder.add(xor, a);
    range.check(&mut builder, sum, 13);
    builder.publish(sum);
    builder.finish().unwrap()
}

/// Many operations and no constants: the product of each two bits is the product of their squares.
fn products(cells: usize) -> (Circuit, Witness) {
    let mut builder = Builder::new();
    let gate = builder.custom_gate(Width { fixed: 0, cells }, |_, cells| {
        let term = |i: usize, j: usize| {
            let product = cells[i].clone() * cells[j].clone();
            product.pow(2) - product
        };
        let sum = |i| (0..i).map(|j| term(i, j)).sum::<Expr>();
        (1..cells.len()).map(|i| Requirement::zero("products", sum(i))).collect()
    });
    for _ in 0..3 {
        let cells = Vec::from_iter((0..cells).map(|_| builder.input(Fr::ONE)));
        builder.enable(gate, &[], &cells);
    }
    builder.finish().unwrap()
}

/// 2^18 rows are too many for the reference prover.
fn sha256() -> Case {
    let mut builder = Builder::new();
    let bytes = b"abc".map(|byte| builder.input(byte.into()));
    let digest = Sha256::new(&mut builder).hash(&mut builder, &bytes);
    digest.into_iter().for_each(|word| builder.publish(word));
    let ((circuit, witness), folder) = (builder.finish().unwrap(), tempfile::tempdir().unwrap());
    let setup = Setup::insecure(Scheme::Powers, folder.path().join("srs"), 18, 1, drop).unwrap();
    let keys = Keys::generate(&setup, &circuit, 0, folder.path().join("keys"), drop).unwrap();
    let schedule = Schedule::few_barriers(14, circuit.relation().alone());
    let proved = keys.prove(&[witness], 14, schedule, drop).unwrap();
    Case::new("SHA-256", &keys.verifying, &proved.public.concat(), proved.verified.proof())
}

fn cases() -> Vec<Case> {
    let mut cases = vectors::all();
    // The smallest proofs are mostly zeros, which are cheap as calldata.
    cases.retain(|case| case.key.log_rows > 1);
    cases.extend(drawn(12).into_iter().chain([sha256()]));
    cases.extend([60, 1000, 4000].map(|count| prove(&format!("{count} inputs"), inputs(count))));
    let stacks = [(16, [1, 4]), (100, [1, 0]), (100, [3, 3]), (1000, [1, 4])];
    cases.extend(stacks.map(|(count, lanes)| {
        crate::stacked::batch(count, lanes).prove(&format!("{count} as {lanes:?}"))
    }));
    for side in [6, 10, 11, 12, 26, 40] {
        cases.push(prove(&format!("dense {side}"), dense(side, side)));
    }
    cases.extend([10, 15, 17, 19, 60].map(|n| prove(&format!("products {n}"), products(n))));
    for (name, (circuit, witness)) in [
        ("logic", logic()),
        ("poseidon", poseidon(1)),
        ("dense", dense(14, 14)),
        ("products", products(15)),
    ] {
        for count in [1, 8] {
            let table = Instance::new(Scheme::Powers, &circuit, &vec![witness.clone(); count]);
            cases.push(table.prove(&format!("{name} × {count}")));
        }
    }
    cases
}

#[test]
fn every_contract_deploys_and_its_gas_and_size_are_estimated_within_five_percent() {
    let misses = misses(&cases());
    assert!(misses.is_empty(), "{misses:?}");
}

#[test]
fn so_are_those_of_a_relation_that_mostly_adds_constants() {
    let constants =
        |cell: usize| (2..402).map(move |i| Fr::from((i + 1000 * cell) as u64).inverse().unwrap());
    let mut builder = Builder::new();
    let gate = builder.custom_gate(Width { fixed: 0, cells: 20 }, move |_, cells| {
        let sum =
            |i: usize| constants(i).map(Expr::constant).fold(cells[i].clone(), |sum, it| sum + it);
        (0..cells.len()).map(|i| Requirement::zero("sum", sum(i))).collect()
    });
    for _ in 0..3 {
        let cells = Vec::from_iter((0..20).map(|i| builder.input(-constants(i).sum::<Fr>())));
        builder.enable(gate, &[], &cells);
    }
    let misses = misses(&[prove("constants", builder.finish().unwrap())]);
    assert!(misses.is_empty(), "the estimate is off");
}

#[test]
fn so_are_those_of_large_relations_drawn_at_random() {
    let case = |seed, size| prove(&format!("tangle {seed} of {size}"), tangled(seed, size));
    let cases = (0..9).flat_map(|seed| [100, 1000, 6000].map(|size| case(seed, size)));
    let misses = misses(&Vec::from_iter(cases));
    assert!(misses.is_empty(), "{misses:?}");
}

/// The names of those whose gas or size is off by more than a twentieth.
fn misses(cases: &[Case]) -> Vec<String> {
    let (chain, mut misses) = (&mut Chain::new(), Vec::new());
    let sources = Vec::from_iter(cases.iter().map(|case| solidity_verifier(&case.key)));
    let codes = solc::compile_all(&sources);
    for (case, codes) in cases.iter().zip(codes) {
        let (key, most) = (&case.key, MAX_TRANSACTION_GAS as u64);
        let form = ContractForm::of(key);
        let parts = deploy_parts(chain, &codes);
        let created = chain.send(TxKind::Create, with_parts(&codes["Verifier"], &parts), most);
        let verified = chain.send(created.created_address().unwrap(), calldata(case), most);
        assert_eq!(verified.output().unwrap().last(), Some(&1), "{}", case.name);

        let measured = [verified.tx_gas_used() as usize, created.output().unwrap().len()];
        let estimated = [form.gas(key, case.stacking().unwrap()), form.bytes(key)];
        println!("{}, {form:?}: gas and bytes {measured:?}, estimated {estimated:?}", case.name);
        if measured
            .iter()
            .zip(estimated)
            .any(|(&real, estimate)| 20 * real.abs_diff(estimate) > real)
        {
            misses.push(case.name.clone());
        }
    }
    misses
}
