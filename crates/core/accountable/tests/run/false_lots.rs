//! What convicts a worker for its answer to a lot, and what does not.

use bytes::Bytes;
use shardproof_accountable::{
    Acquittal, Bundle, Domain, FalseLot, Id, Identity, JobName, Lot, ReplayError, Reply, try_bundle,
};
use shardproof_circuit::generate::Kind;
use shardproof_digest::Digest;
use shardproof_prover::fixture::Fixture;

/// A lot of these witnesses, and a signed answer with these slices.
fn accuse(stated: &[Fixture], slices: &[Vec<u8>]) -> FalseLot {
    let lot = Lot {
        job: JobName { tenant: "north".into(), batch: 3, run: Id::default() },
        first: 6,
        witnesses: stated.len() as u8,
        calculator: Digest::of(b"any"),
        inputs: Digest::of(b"[]"),
        shards: stated[0].shards.iter().map(|shard| Digest::of(shard)).collect(),
        public: stated.iter().flat_map(|it| it.public.clone()).collect(),
    };
    let answer = Lot::answer(slices);
    let claim = Lot::claim(lot.digest(), Digest::of(&answer));
    let reply = Reply::sign(&Identity::from_seed([1; 32]), claim, answer);
    FalseLot::new(lot, &reply, stated[0].shards.iter().cloned().map(Bytes::from).collect())
}

fn witnesses() -> [Fixture; 2] {
    [0, 1].map(|batch| Fixture::generated(Kind::Random, 256, batch, 7))
}

#[test]
fn only_witnesses_of_the_statement_are_true() {
    let both = witnesses();
    let [first, second] = both.clone().map(|it| it.slices);
    let truth = [&first[..], &second].concat();
    assert_eq!(accuse(&both, &truth).verify(), Err(Acquittal::Truthful));
    let mixed = [&first[..], &second[..1], &first[1..]].concat();
    let (swapped, longer) = ([&second[..], &first].concat(), [&truth[..], &[vec![]]].concat());
    let lies = [vec![], first, mixed, swapped, longer];
    let claims = lies.map(|lie| {
        let accusation = accuse(&both, &lie);
        let bundle = accusation.to_bytes();
        let verdict = try_bundle(&bundle).unwrap().unwrap();
        assert_eq!((verdict.worker(), verdict.chunk()), (accusation.worker, 6));
        assert_eq!(Bundle::from_bytes(&bundle).unwrap().keys().len(), 2);
        verdict.request()
    });
    // A market's judges vote on a request, and their votes convict whoever signed it otherwise.
    assert_eq!(std::collections::BTreeSet::from(claims).len(), claims.len());
}

#[test]
fn a_true_answer_cannot_be_turned_into_evidence() {
    let [ours, other] = witnesses();
    let honest = accuse(std::slice::from_ref(&ours), &ours.slices);
    let changes: [&dyn Fn(&mut FalseLot); 6] = [
        &|it| it.lot.public = other.public.clone(),
        &|it| it.answer = Lot::answer(&other.slices),
        &|it| it.lot.shards.reverse(),
        &|it| it.shards.reverse(),
        &|it| it.shards.truncate(1),
        &|it| it.worker.0[0] ^= 1,
    ];
    for change in changes {
        let mut forged = honest.clone();
        change(&mut forged);
        let replay_error = forged.verify().unwrap_err();
        assert!(matches!(
            replay_error,
            Acquittal::ReplayError(ReplayError::Unsigned | ReplayError::WrongInput(_))
        ));
    }
}

#[test]
fn a_vote_about_a_lot_convicts_its_judge_unless_it_is_true() {
    let ([ours, other], judge) = (witnesses(), Identity::from_seed([2; 32]));
    for (slices, is_true) in [(&ours.slices, true), (&other.slices, false)] {
        let answered = accuse(std::slice::from_ref(&ours), slices);
        let (upheld, denied) = (Digest::of(&answered.answer), Digest([0; 32]));
        let claim = Lot::claim(answered.lot.digest(), upheld);
        let truth = if is_true { upheld } else { denied };
        for vote in [upheld, denied, Digest::of(b"what the judges have agreed on")] {
            let signature = judge.sign(Domain::Reply, [claim.0, vote.0].as_flattened());
            let (worker, answered) = (judge.address(), answered.clone());
            let voted = FalseLot { worker, vote: Some(vote), signature, ..answered };
            let bytes = voted.to_bytes();
            let verdict = try_bundle(&bytes).unwrap();
            assert_eq!(
                verdict.map(|it| (it.worker(), it.request(), it.lie(), it.truth())),
                (vote != truth).then_some((worker, claim, vote, truth)).ok_or(Acquittal::Truthful)
            );
            let mut bundle = Bundle::from_bytes(&bytes).unwrap();
            assert!(bundle.keys().iter().all(|(name, key)| *name == Digest::of(key)));
            // Other slices cannot turn a true vote into a false one.
            let swapped = Lot::answer(if is_true { &other.slices } else { &ours.slices });
            let forged = FalseLot { answer: swapped, ..voted };
            assert_eq!(forged.verify(), Err(ReplayError::Unsigned.into()));
        }
    }
}
