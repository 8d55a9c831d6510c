//! contracts/CommittedRollup.sol, with a circuit that allows any public input. So every statement
//! here can be proved, and only the rollup stands between a wrong span and its root.

use alloy_sol_types::{SolCall, SolError, SolEvent, SolValue, sol};
use ark_ff::PrimeField;
use revm::primitives::{Address, B256, U256};
use shardproof_conformance::Case;
use shardproof_verifier::Fr;

use crate::chain::PLENTY;
use crate::registry::{Registry, proof_of, stacked_proof_of};
use crate::solc;

sol! {
    event Committed(uint64 indexed number, uint256 publicInput, uint256 newRoot, bytes32 newHistory);
    function commit(bytes32 history, uint256 oldRoot, uint256 newRoot, bytes data);
    function settle(bytes32 history, uint256[] inputs, uint256 newRoot, uint64 end);
    function startAt(uint64 first);
    function discard(uint64 first);
    function changeCircuit(address verifier, uint64 first);
    function stateRoot() returns (uint64);
    error NotAllowed();
    error NotCommitted();
    error AlreadySettled();
    error LeavesAGap();
    error NotProved();
    error SpansTwoCircuits(uint64 changeAt);
    error ChangeIsUnderWay(uint64 changeAt);
    error AlreadyCommitted();
}

fn refused<T>(error: impl SolError) -> Result<T, Vec<u8>> {
    Err(error.abi_encode())
}

#[derive(Clone, Copy, Default)]
struct Batch {
    number: u64,
    /// The history before it, and after it.
    before: B256,
    after: B256,
    input: U256,
    root: U256,
}

fn settle_call(span: &[&Batch]) -> settleCall {
    let (inputs, last) = (span.iter().map(|batch| batch.input).collect(), span[span.len() - 1]);
    settleCall { history: span[0].before, inputs, newRoot: last.root, end: last.number + 1 }
}

fn inputs_of(span: &[&Batch]) -> Vec<Vec<Fr>> {
    span.iter().map(|it| vec![Fr::from_be_bytes_mod_order(&it.input.to_be_bytes::<32>())]).collect()
}

/// Two rollups at root 0, with the first verifier. Calls go to `rollup`.
struct Rig {
    registry: Registry,
    rollup: Address,
    other_tenant: Address,
}

impl Rig {
    fn new() -> Self {
        let [first, second] = [0, 1].map(|variant| proof_of(variant, &[vec![Fr::from(1)]]));
        Self::with_keys_of(&[&first, &second])
    }

    fn with_keys_of(cases: &[&Case]) -> Self {
        let mut registry = Registry::deploy(cases);
        let source = include_str!("../../../../../contracts/CommittedRollup.sol").to_owned();
        let arguments = (registry.address, registry.verifiers[0], U256::ZERO).abi_encode_params();
        let code = [solc::compile("CommittedRollup", &[source]).concat(), arguments].concat();
        let [rollup, other_tenant] = [(); 2].map(|()| registry.chain.deploy(code.clone()));
        Self { registry, rollup, other_tenant }
    }

    fn send<C: SolCall>(&mut self, call: C) -> Result<C::Return, Vec<u8>> {
        self.registry.send(self.rollup, call)
    }

    fn commit(&mut self, last: &Batch, root: u64, data: &'static str) -> Batch {
        let (before, root) = (last.after, U256::from(root));
        let call =
            commitCall { history: before, oldRoot: last.root, newRoot: root, data: data.into() };
        let result = self.registry.chain.send(self.rollup, call.abi_encode(), PLENTY);
        let event = Committed::decode_log_data(&result.logs()[0]).unwrap();
        Batch {
            number: event.number,
            before,
            after: event.newHistory,
            input: event.publicInput,
            root,
        }
    }

    /// One batch for each root, all with the same data.
    fn commit_all<const N: usize>(&mut self, last: &Batch, roots: [u64; N]) -> [Batch; N] {
        let mut last = *last;
        roots.map(|root| {
            last = self.commit(&last, root, "data");
            last
        })
    }

    fn prove(&mut self, circuit: usize, span: &[&Batch]) {
        let case = proof_of(circuit as u64, &inputs_of(span));
        self.registry.register(self.registry.verifiers[circuit], &[&case]).unwrap();
    }

    /// The root after the call.
    fn settle(&mut self, span: &[&Batch]) -> Result<u64, Vec<u8>> {
        self.send(settle_call(span))?;
        self.send(stateRootCall {})
    }

    fn discard(&mut self, first: u64) -> Result<(), Vec<u8>> {
        self.send(discardCall { first }).map(drop)
    }

    fn change(&mut self, circuit: usize, first: u64) -> Result<(), Vec<u8>> {
        self.send(changeCircuitCall { verifier: self.registry.verifiers[circuit], first }).map(drop)
    }
}

#[test]
fn a_span_is_rejected_with_a_batch_left_out_repeated_or_swapped() {
    let mut rig = Rig::new();
    // Batches `b` and `c` differ only in their numbers.
    let [a, b, c, d] = &rig.commit_all(&Batch::default(), [1, 1, 1, 2]);
    for span in [&[a, c, d][..], &[b, c, d], &[a, b, b, d], &[a, b, b, c, d], &[a, c, b, d], &[d]] {
        rig.prove(0, span);
        let why = if span.len() < 4 { refused(LeavesAGap {}) } else { refused(NotCommitted {}) };
        assert_eq!(rig.settle(span), why);
        let renumbered = settleCall { end: span.len() as u64, ..settle_call(span) };
        assert_eq!(rig.send(renumbered).map(drop), refused(NotCommitted {}));
        for length in 1..=4 {
            assert_eq!(rig.settle(&[a, b, c, d][..length]), refused(NotProved {}));
        }
    }
    rig.prove(0, &[a, b, c]);
    assert_eq!(rig.settle(&[a, b]), refused(NotProved {}), "a part of the span");
    assert_eq!(rig.settle(&[a, b, c, d]), refused(NotProved {}), "more than the span");
    assert_eq!(rig.settle(&[a, b, c]), Ok(1));
    assert_eq!(rig.settle(&[a, b, c]), refused(AlreadySettled {}), "twice");
    assert_eq!(rig.settle(&[d]), Ok(2), "its own proof was recorded early");
}

#[test]
fn its_numbers_can_start_late_but_only_before_its_first_batch() {
    let mut rig = Rig::new();
    rig.send(startAtCall { first: 1_204_331 }).unwrap();
    let [a, b] = &rig.commit_all(&Batch::default(), [1, 2]);
    assert_eq!(a.number, 1_204_331);
    assert_eq!(rig.discard(1_204_330), refused(AlreadySettled {}));
    rig.prove(0, &[a, b]);
    assert_eq!(rig.settle(&[a, b]), Ok(2));
    assert_eq!(rig.send(startAtCall { first: 2_000_000 }).map(drop), refused(AlreadyCommitted {}));
}

#[test]
fn so_is_one_with_a_batch_that_was_changed() {
    let mut rig = Rig::new();
    let [a, b] = &rig.commit_all(&Batch::default(), [1, 2]);
    rig.prove(0, &[a, b]);
    let root = U256::from(9);
    assert_eq!(rig.settle(&[a, &Batch { root, ..*b }]), refused(NotCommitted {}));
    for (history, old) in [(b.after, root), (a.after, a.root), (a.after, b.root)] {
        let from_elsewhere = commitCall { history, oldRoot: old, newRoot: root, data: "".into() };
        assert_eq!(rig.send(from_elsewhere).map(drop), refused(NotCommitted {}));
    }
    for (root, data) in [(2, "other"), (3, "data")] {
        rig.discard(1).unwrap();
        assert_eq!(rig.settle(&[a, b]), refused(NotCommitted {}), "it was discarded");
        let changed = &rig.commit(a, root, data);
        assert_eq!(rig.settle(&[a, b]), refused(NotCommitted {}));
        assert_eq!(rig.settle(&[a, changed]), refused(NotProved {}));
    }
    rig.discard(1).unwrap();
    assert_eq!(rig.discard(2), refused(NotCommitted {}), "that would bring a batch back");
    rig.commit(a, 2, "data");
    assert_eq!(rig.settle(&[a, b]), Ok(2));
    assert_eq!(rig.discard(1), refused(AlreadySettled {}));
}

#[test]
fn settling_its_first_batch_alone_does_not_void_a_span() {
    let mut rig = Rig::new();
    let [a, b, c] = &rig.commit_all(&Batch::default(), [1, 2, 3]);
    rig.prove(0, &[a, b, c]);
    rig.prove(0, &[a]);
    assert_eq!([rig.settle(&[a]), rig.settle(&[a, b, c])], [Ok(1), Ok(3)]);
}

#[test]
fn another_tenants_span_is_rejected_with_the_same_circuit_roots_and_data() {
    let mut rig = Rig::new();
    let [a, b] = &rig.commit_all(&Batch::default(), [1, 2]);
    rig.prove(0, &[a, b]);
    assert_eq!(rig.settle(&[a, b]), Ok(2));
    rig.rollup = rig.other_tenant;
    let [c, d] = &rig.commit_all(&Batch::default(), [1, 2]);
    assert_eq!(rig.settle(&[a, b]), refused(NotCommitted {}));
    assert_eq!(rig.settle(&[c, d]), refused(NotProved {}));
    rig.prove(1, &[c, d]);
    assert_eq!(rig.settle(&[c, d]), refused(NotProved {}), "under another verifier");
    rig.prove(0, &[c, d]);
    assert_eq!(rig.settle(&[c, d]), Ok(2));
}

#[test]
fn the_circuit_changes_at_the_stated_batch() {
    let mut rig = Rig::new();
    let a = &rig.commit(&Batch::default(), 1, "data");
    assert_eq!(rig.change(1, 0), refused(AlreadyCommitted {}));
    assert_eq!([rig.change(1, 5), rig.change(1, 2)], [Ok(()), Ok(())]);
    let [b, c, d] = &rig.commit_all(a, [2, 3, 4]);
    assert_eq!(rig.change(0, 4), refused(ChangeIsUnderWay { changeAt: 2 }));
    (0..2).for_each(|circuit| rig.prove(circuit, &[a, b, c]));
    assert_eq!(rig.settle(&[a, b, c]), refused(SpansTwoCircuits { changeAt: 2 }));
    for (span, right, root) in [([a, b], 0, 2), ([c, d], 1, 4)] {
        rig.prove(1 - right, &span);
        assert_eq!(rig.settle(&span), refused(NotProved {}));
        rig.prove(right, &span);
        assert_eq!(rig.settle(&span), Ok(root));
        assert_eq!(rig.change(0, 4), Ok(()));
    }
    let e = &rig.commit(d, 5, "data");
    rig.prove(0, &[e]);
    assert_eq!(rig.settle(&[e]), Ok(5));
}

#[test]
fn whoever_settles_between_two_changes_does_not_choose_the_circuit() {
    for settles_first in [true, false] {
        let mut rig = Rig::new();
        let a = &rig.commit(&Batch::default(), 1, "data");
        rig.prove(0, &[a]);
        assert_eq!(rig.change(1, 1), Ok(()));
        if !settles_first {
            assert_eq!(rig.change(0, 5), refused(ChangeIsUnderWay { changeAt: 1 }));
        }
        assert_eq!((rig.settle(&[a]), rig.change(0, 5)), (Ok(1), Ok(())));
        let b = &rig.commit(a, 2, "data");
        rig.prove(0, &[b]);
        assert_eq!(rig.settle(&[b]), refused(NotProved {}));
    }
}

#[test]
fn anybody_may_settle_and_only_the_sequencer_may_do_more() {
    let mut rig = Rig::new();
    let a = &rig.commit(&Batch::default(), 1, "data");
    rig.registry.chain.become_a_stranger();
    let commit = commitCall { history: a.after, oldRoot: a.root, newRoot: a.root, data: "".into() };
    let tries = [rig.send(commit).map(drop), rig.discard(0), rig.change(1, 1)];
    assert_eq!(tries, [(); 3].map(|()| refused(NotAllowed {})));
    rig.prove(0, &[a]);
    assert_eq!(rig.settle(&[a]), Ok(1));
}

/// Commits 32 batches, registers `prove`'s proof of their inputs, and settles. Those two come last.
pub fn settle_32(prove: impl Fn(&[Fr]) -> Case) -> Registry {
    let mut rig = Rig::with_keys_of(&[&prove(&[Fr::from(1)])]);
    let roots = std::array::from_fn::<_, 32, _>(|it| 1 + it as u64);
    let batches = rig.commit_all(&Batch::default(), roots);
    let span = Vec::from_iter(&batches);
    rig.registry
        .register(rig.registry.verifiers[0], &[&prove(&inputs_of(&span).concat())])
        .unwrap();
    rig.send(settle_call(&span)).unwrap();
    rig.registry
}

/// `--nocapture` shows the figures. The budget leaves room for the rounds and columns of a large circuit.
#[test]
fn a_stacked_span_of_32_is_within_its_gas_budget_and_one_key_serves_any_length() {
    let mut rig = Rig::with_keys_of(&[&stacked_proof_of(&[vec![Fr::from(1)]])]);
    let batches: [_; 35] =
        rig.commit_all(&Batch::default(), std::array::from_fn(|it| 1 + it as u64));
    for span in [&batches[..3], &batches[3..]] {
        let case = stacked_proof_of(&inputs_of(&Vec::from_iter(span)));
        rig.registry.register(rig.registry.verifiers[0], &[&case]).unwrap();
        let registering = rig.registry.gas;
        rig.send(settle_call(&Vec::from_iter(span))).unwrap();
        let (rows, settling) = (case.key.log_rows, rig.registry.gas);
        println!("{} of 2^{rows} rows: {registering} gas, and {settling} to settle", span.len());
        assert!(registering + settling <= 32 * 17_000);
    }
}
