//! contracts/CommittedRollup.sol, with a circuit that allows any public input. So every statement
//! here can be proved, and only the rollup stands between a wrong span and its root.

use alloy_sol_types::{SolCall, SolError, SolEvent, SolValue, sol};
use ark_ff::PrimeField;
use revm::primitives::{Address, U256};
use shardproof_verifier::Fr;

use crate::chain::PLENTY;
use crate::registry::{Registry, proof_of};
use crate::solc;

sol! {
    struct Batch { uint64 number; uint256 oldRoot; uint256 newRoot; uint256 dataHash; }
    event Committed(uint64 indexed number, uint256 oldRoot, uint256 newRoot, uint256 dataHash);
    function commit(uint256 newRoot, bytes data);
    function settle(Batch last);
    function discard(Batch first);
    function changeCircuit(address verifier, uint64 first);
    function publicInputOf(uint256 number) returns (uint256);
    function stateRoot() returns (uint64);
    error NotAllowed();
    error NotPending();
    error NotProved();
    error SpansTwoCircuits(uint64 changeAt);
    error ChangeIsUnderWay(uint64 changeAt);
    error AlreadyCommitted();
}

fn refused<T>(error: impl SolError) -> Result<T, Vec<u8>> {
    Err(error.abi_encode())
}

/// Two rollups at root 0, with the first of two verifiers. Calls go to `rollup`.
struct Rig {
    registry: Registry,
    rollup: Address,
    other_tenant: Address,
}

impl Rig {
    fn new() -> Self {
        let [first, second] = [0, 1].map(|variant| proof_of(variant, &[vec![Fr::from(1)]]));
        let mut registry = Registry::deploy(&[&first, &second]);
        let source = include_str!("../../../../../contracts/CommittedRollup.sol").to_owned();
        let arguments = (registry.address, registry.verifiers[0], U256::ZERO).abi_encode_params();
        let code = [solc::compile("CommittedRollup", &[source]).concat(), arguments].concat();
        let [rollup, other_tenant] = [(); 2].map(|()| registry.chain.deploy(code.clone()));
        Self { registry, rollup, other_tenant }
    }

    fn send<C: SolCall>(&mut self, call: C) -> Result<C::Return, Vec<u8>> {
        self.registry.send(self.rollup, call)
    }

    /// The batch, and its public input.
    fn commit(&mut self, new_root: u64, data: &'static str) -> (Batch, Fr) {
        let call = commitCall { newRoot: U256::from(new_root), data: data.into() };
        let result = self.registry.chain.send(self.rollup, call.abi_encode(), PLENTY);
        let it = Committed::decode_log_data(&result.logs()[0]).unwrap();
        let input = self.send(publicInputOfCall { number: U256::from(it.number) }).unwrap();
        let batch = Batch::from((it.number, it.oldRoot, it.newRoot, it.dataHash));
        (batch, Fr::from_be_bytes_mod_order(&input.to_be_bytes::<32>()))
    }

    fn prove(&mut self, circuit: usize, span: &[&(Batch, Fr)]) {
        let case = proof_of(circuit as u64, &Vec::from_iter(span.iter().map(|it| vec![it.1])));
        self.registry.register(self.registry.verifiers[circuit], &[&case]).unwrap();
    }

    /// The root after the call.
    fn settle(&mut self, last: &Batch) -> Result<u64, Vec<u8>> {
        self.send(settleCall { last: last.clone() })?;
        self.send(stateRootCall {})
    }

    fn change(&mut self, circuit: usize, first: u64) -> Result<(), Vec<u8>> {
        self.send(changeCircuitCall { verifier: self.registry.verifiers[circuit], first }).map(drop)
    }
}

#[test]
fn a_span_is_rejected_with_a_batch_left_out_repeated_or_swapped() {
    let mut rig = Rig::new();
    // Batches `b` and `c` differ only in their numbers.
    let [a, b, c, d] = &[1, 1, 1, 2].map(|root| rig.commit(root, "data"));
    for span in [&[a, c, d][..], &[b, c, d], &[a, b, b, d], &[a, b, b, c, d], &[a, c, b, d], &[d]] {
        rig.prove(0, span);
        for last in [a, b, c, d] {
            assert_eq!(rig.settle(&last.0), refused(NotProved {}));
        }
    }
    rig.prove(0, &[a, b, c]);
    assert_eq!(rig.settle(&b.0), refused(NotProved {}), "a part of the span");
    assert_eq!(rig.settle(&d.0), refused(NotProved {}), "more than the span");
    assert_eq!(rig.settle(&c.0), Ok(1));
    assert_eq!(rig.settle(&c.0), refused(NotPending {}), "twice");
    assert_eq!(rig.settle(&d.0), Ok(2), "its own proof was recorded early");
}

#[test]
fn so_is_one_with_a_batch_that_was_changed() {
    let mut rig = Rig::new();
    let [a, b] = &[1, 2].map(|root| rig.commit(root, "data"));
    rig.prove(0, &[a, b]);
    let invented = Batch { newRoot: U256::from(9), ..b.0.clone() };
    assert_eq!(rig.settle(&invented), refused(NotPending {}));
    let mut last = b.0.clone();
    for (root, data, outcome) in [
        (2, "other", refused(NotProved {})),
        (3, "data", refused(NotProved {})),
        (2, "data", Ok(2)),
    ] {
        rig.send(discardCall { first: last }).unwrap();
        assert_eq!(rig.settle(&b.0), refused(NotPending {}), "it was discarded");
        last = rig.commit(root, data).0;
        assert_eq!(rig.settle(&last), outcome);
    }
    assert_eq!(rig.send(discardCall { first: last }).map(drop), refused(NotPending {}));
}

#[test]
fn so_is_another_tenants_with_the_same_circuit_roots_and_data() {
    let mut rig = Rig::new();
    let [a, b] = &[1, 2].map(|root| rig.commit(root, "data"));
    rig.prove(0, &[a, b]);
    assert_eq!(rig.settle(&b.0), Ok(2));
    rig.rollup = rig.other_tenant;
    let [c, d] = &[1, 2].map(|root| rig.commit(root, "data"));
    assert_eq!(rig.settle(&d.0), refused(NotProved {}));
    rig.prove(1, &[c, d]);
    assert_eq!(rig.settle(&d.0), refused(NotProved {}), "under another verifier");
    rig.prove(0, &[c, d]);
    assert_eq!(rig.settle(&d.0), Ok(2));
}

#[test]
fn the_circuit_changes_at_the_stated_batch() {
    let mut rig = Rig::new();
    let a = &rig.commit(1, "data");
    assert_eq!(rig.change(1, 0), refused(AlreadyCommitted {}));
    assert_eq!([rig.change(1, 5), rig.change(1, 2)], [Ok(()), Ok(())]);
    let [b, c, d] = &[2, 3, 4].map(|root| rig.commit(root, "data"));
    assert_eq!(rig.change(0, 4), refused(ChangeIsUnderWay { changeAt: 2 }));
    (0..2).for_each(|circuit| rig.prove(circuit, &[a, b, c]));
    assert_eq!(rig.settle(&c.0), refused(SpansTwoCircuits { changeAt: 2 }));
    for (span, right, root) in [([a, b], 0, 2), ([c, d], 1, 4)] {
        rig.prove(1 - right, &span);
        assert_eq!(rig.settle(&span[1].0), refused(NotProved {}));
        rig.prove(right, &span);
        assert_eq!(rig.settle(&span[1].0), Ok(root));
        assert_eq!(rig.change(0, 4), Ok(()));
    }
    let e = &rig.commit(5, "data");
    rig.prove(0, &[e]);
    assert_eq!(rig.settle(&e.0), Ok(5));
}

#[test]
fn anybody_may_settle_and_only_the_sequencer_may_do_more() {
    let mut rig = Rig::new();
    let a = &rig.commit(1, "data");
    rig.registry.chain.become_a_stranger();
    let commit = rig.send(commitCall { newRoot: U256::ZERO, data: "".into() }).map(drop);
    let discard = rig.send(discardCall { first: a.0.clone() }).map(drop);
    assert_eq!([commit, discard, rig.change(1, 1)], [(); 3].map(|()| refused(NotAllowed {})));
    rig.prove(0, &[a]);
    assert_eq!(rig.settle(&a.0), Ok(1));
}
