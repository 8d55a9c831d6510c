//! What a batch of 2^25 gates costs, in whole transactions on anvil. `--nocapture` shows the figures.
//!
//! 2^25 gates of `payments` are at most 2^23 quintic rows, so a span of 32 takes the whole public
//! setup. Its proofs are simulated.

use ark_ff::Field;
use revm::primitives::U256;
use shardproof_circuit::R1csLayout;
use shardproof_conformance::{Case, simulated, vectors};
use shardproof_verifier::Fr;

use crate::chain::Chain;
use crate::committed_rollup::settle_32;
use crate::registry::{Registry, registerChainCall};
use crate::{calldata, check, deploy_verifiers};

fn word(number: u64) -> Fr {
    Fr::from(7).pow([100 + number])
}

fn quintic(log_rows: u8, log_slots: u8, width: usize, public: &[Fr]) -> Case {
    let key = simulated::key(R1csLayout::Quintic.relation(), log_rows, log_slots, width);
    simulated::prove("quintic", &key, public)
}

/// The gas of the last transactions.
fn on_anvil<const N: usize>(chain: &Chain) -> [u64; N] {
    *chain.replay_on_anvil().last_chunk().unwrap()
}

#[test]
fn a_simulated_proof_costs_what_a_true_one_does() {
    for truth in ["powers-rollup-2-25", "stacked-sixteen"].map(vectors::read) {
        let (key, public) = (&truth.key, truth.decode().unwrap().0);
        let key =
            simulated::key(key.relation.clone(), key.log_rows, key.log_slots, key.public_inputs);
        let like = simulated::prove("like", &key, &public);
        assert_eq!(like.stacking(), truth.stacking());
        // A toy circuit's proof has many zeros, which are cheap as calldata.
        let saved =
            [&truth, &like].map(|it| 12 * it.proof.iter().filter(|it| **it == 0).count() as u64);
        let gas = check(&[truth, like], true);
        println!("true and simulated: {gas:?} gas, after zeros saved {saved:?}");
        assert!((gas[0] + saved[0]).abs_diff(gas[1] + saved[1]) < gas[0] / 1000);
    }
}

#[test]
fn a_lone_proof_of_plain_rows_takes_470_000_gas() {
    let (case, mut chain) = (vectors::read("powers-rollup-2-25"), Chain::new());
    let verifier = deploy_verifiers(&mut chain, &[&case.key])[0];
    chain.send(verifier, calldata(&case), 1_000_000);
    let [gas] = on_anvil(&chain);
    println!("2^25 plain rows: {gas} gas");
    assert!(gas <= 470_000);
}

#[test]
fn a_span_of_32_batches_with_one_hash_each_settles_for_25_000_gas_a_batch() {
    let [registering, settling] = on_anvil(&settle_32(|it| quintic(23, 5, 1, it)).chain);
    println!("32 of 2^23 rows: {registering} gas, and {settling} to settle");
    assert!(registering + settling <= 32 * 25_000);
}

#[test]
fn one_of_16_chained_witnesses_a_batch_is_recorded_for_60_000() {
    let inputs = Vec::from_iter((0..512).flat_map(|it| [word(it), word(it + 1), word(1000 + it)]));
    let case = quintic(19, 9, 3, &inputs);
    let mut registry = Registry::deploy(&[&case]);
    let once = case.public.iter().enumerate().filter(|(at, _)| *at == 0 || at % 3 != 0);
    let call = registerChainCall {
        verifier: registry.verifiers[0],
        proof: case.proof.clone().into(),
        width: U256::from(3),
        packed: once.map(|(_, word)| U256::from_be_bytes(*word)).collect(),
    };
    registry.send(registry.address, call).unwrap();
    let [gas] = on_anvil(&registry.chain);
    println!("512 of 2^19 rows with three inputs: {gas} gas");
    assert!(gas <= 32 * 60_000);
}

/// What `journal/spans.md` weighs linking against.
#[test]
fn with_one_hash_a_witness_those_take_less() {
    let case = quintic(19, 9, 1, &Vec::from_iter((0..512).map(word)));
    let mut registry = Registry::deploy(&[&case]);
    registry.register(registry.verifiers[0], &[&case]).unwrap();
    let [gas] = on_anvil(&registry.chain);
    println!("512 of 2^19 rows with one input: {gas} gas");
    assert!(gas <= 32 * 35_000);
}
