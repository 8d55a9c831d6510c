//! Many projects compile with `viaIR`, whose optimizer may run out of stack or multiply the code.

use shardproof_circuit::R1csLayout;
use shardproof_conformance::reference::Instance;
use shardproof_conformance::{Case, tampered, vectors};
use shardproof_verifier::{ContractForm, solidity_verifier};

use crate::chain::Chain;
use crate::large::{accepts, deploy, poseidon, prove};
use crate::tangled::tangled;
use crate::{r1cs, solc};

/// Each verifier must deploy, accept its proof, and reject every change to that.
fn check(cases: impl IntoIterator<Item = Case>) {
    for case in cases {
        let (chain, name) = (&mut Chain::new(), &case.name);
        println!("{name}");
        let verifier = deploy(chain, &solc::compile_via_ir(&solidity_verifier(&case.key)));
        assert!(accepts(chain, verifier, &case), "{name}");
        for changed in tampered::fields(&case) {
            assert!(!accepts(chain, verifier, &changed), "{name}: {}", changed.name);
        }
    }
}

#[test]
fn the_verifier_also_compiles_via_ir() {
    check(["powers-rollup-2-25", "stacked-wide", "stacked-lookups", "lookups"].map(vectors::read));
}

#[test]
fn so_does_one_in_parts() {
    check([prove("poseidon", poseidon(1))]);
}

#[test]
fn so_does_that_of_each_layout_with_slots() {
    check(R1csLayout::ALL.map(|layout| {
        let (circuit, witnesses) = r1cs::in_layout(layout, 8);
        Instance::stacked(&circuit, &witnesses, 3, [2, 1]).prove(layout.name())
    }));
}

fn largest_whole(seed: u64) -> Case {
    let case = |operations| {
        let (circuit, witness) = tangled(seed, operations);
        Instance::stacked(&circuit, &vec![witness; 2], 3, [1, 1]).prove(&format!("tangle {seed}"))
    };
    let sizes = Vec::from_iter((10..2000).step_by(10));
    let is_whole = |&size: &usize| ContractForm::of(&case(size).key) == ContractForm::Whole;
    case(sizes[sizes.partition_point(is_whole) - 1])
}

#[test]
fn so_do_the_largest_that_are_one_contract() {
    check([0, 2, 4, 6].map(largest_whole));
}
