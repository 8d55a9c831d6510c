//! The contract of a key with several slots.

use ark_ff::Field;
use shardproof_circuit::{Builder, Circuit, Witness};
use shardproof_conformance::opening::Secrets;
use shardproof_conformance::opening::powers::Cheat;
use shardproof_conformance::reference::Instance;
use shardproof_conformance::{forged, vectors};
use shardproof_verifier::{Fr, solidity_verifier};

use crate::batch::{call, send};
use crate::chain::Chain;
use crate::{check, deploy_verifiers, solc};

/// Two rows, and one public input of full size.
fn step(number: u64) -> (Circuit, Witness) {
    let mut builder = Builder::new();
    let input = builder.public_input(Fr::from(7).pow([100 + number]));
    let [first, second] = [[1, 2, 3, 4], [5, 6, 7, 8]].map(|selectors| selectors.map(Fr::from));
    let middle = builder.define(first, input, input);
    builder.define(second, middle, input);
    builder.finish().unwrap()
}

/// Under one key with 4,096 slots.
pub fn batch(witnesses: u64, lanes: [u8; 2]) -> Instance {
    Instance::stacked(&step(0).0, &Vec::from_iter((0..witnesses).map(|at| step(at).1)), 12, lanes)
}

/// `--nocapture` shows the figures.
#[test]
fn gas_grows_only_with_the_inputs_and_the_logarithm_of_the_witnesses() {
    let sizes = [(16, [1, 4]), (32, [1, 4]), (250, [1, 4]), (4096, [1, 6]), (70, [64, 1])];
    let cases =
        sizes.map(|(count, lanes)| batch(count, lanes).prove(&format!("{count} as {lanes:?}")));
    let gas = check(&cases, true);
    cases.iter().zip(&gas).for_each(|(case, gas)| println!("{}: {gas} gas", case.name));
    assert!(gas[2] - gas[0] <= (250 - 16) * 720 + 4 * 5000);
}

#[test]
fn a_count_beyond_the_limit_is_rejected_though_its_proof_is_true() {
    check(&[batch(4097, [2, 6]).prove("4,097 witnesses")], false);
}

#[test]
fn more_witnesses_than_slots_would_be_a_forgery_without_that_check() {
    let forgeries = forged::all().into_iter().map(|(case, _)| case);
    let forged = Vec::from_iter(forgeries.filter(|case| case.name == "more witnesses than slots"));
    let (source, chain) = (solidity_verifier(&forged[0].key), &mut Chain::new());
    let careless = source.replace("<= LOG_SLOTS;", "<= LOG_SLOTS + 1;");
    let verdicts = solc::compile("Verifier", &[source, careless]).into_iter().map(|code| {
        let verifier = chain.deploy(code);
        send(chain, verifier, &call(&forged)).0
    });
    assert_eq!(verdicts.collect::<Vec<_>>(), [false, true]);
}

#[test]
fn proofs_of_different_sizes_share_a_call_and_their_errors_do_not_cancel() {
    let honest =
        ["alone", "groups", "lanes", "wide"].map(|it| vectors::read(&format!("stacked-{it}")));
    let off_by = |(witnesses, by): (u64, i8)| {
        let mut instance = batch(witnesses, [1, 1]);
        if let Secrets::Powers(prover) = &mut instance.secrets {
            prover.cheat = Some(Cheat::Residue(by.into()));
        }
        instance.prove("off")
    };
    for (cases, expected) in [(&honest[..], true), (&[(2, 1), (5, -1)].map(off_by), false)] {
        let chain = &mut Chain::new();
        let verifier = deploy_verifiers(chain, &[&cases[0].key])[0];
        assert_eq!(send(chain, verifier, &call(cases)).0, expected);
    }
}
