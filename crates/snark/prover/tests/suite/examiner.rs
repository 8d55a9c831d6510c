//! The examiner passes exactly the slices that give a proof.

use shardproof_circuit::generate::Kind;
use shardproof_prover::fixture::Fixture;
use shardproof_prover::{Chunk, Examiner};
use shardproof_verifier::{Fr, verify};

use crate::sample::Sample;
use crate::slicing::shards;

fn gives_a_proof(cut: &Fixture) -> bool {
    let mut chunks = (0..).zip(shards(cut)).zip(&cut.slices);
    chunks.all(|((chunk, shard), it)| Chunk::new(cut.key.place(chunk), shard.into(), &[it]).is_ok())
        && verify(&cut.key.verifying, &cut.public, &cut.attempt(cut.few_barriers(), |_, _, _| ()).0)
            .is_ok()
}

#[test]
fn it_slices_as_the_slicer_does_and_accepts_that() {
    let sample = Sample::new(300, 5);
    for log_chunk in [0, 2, 5, 9] {
        let cut = sample.cut(log_chunk);
        let examiner = Examiner::new(&cut.shards).unwrap();
        assert!(examiner.accepts(&[(&cut.public[..], &cut.slices[..]); 9]));
        assert!(!examiner.accepts(&[(&cut.public[..], &cut.slices[1..])]));
    }
}

#[test]
fn it_agrees_with_the_verifier_on_changed_bits_and_on_parts_of_another_witness() {
    for kind in [Kind::Random, Kind::Bits] {
        let [ours, other] = [0, 1].map(|batch| Fixture::generated(kind, 256, batch, 6));
        let (examiner, mut refused) = (Examiner::new(&ours.shards).unwrap(), 0);
        let mut compare = |change: &dyn Fn(&mut Fixture)| {
            let mut cut = ours.clone();
            change(&mut cut);
            let mut several = [(&other.public[..], &other.slices[..]); 5];
            several[refused % 5] = (&cut.public, &cut.slices);
            let is_accepted = examiner.accepts(&[several[refused % 5]]);
            assert_eq!(examiner.accepts(&several), is_accepted);
            assert_eq!(is_accepted, gives_a_proof(&cut));
            refused += usize::from(!is_accepted);
        };
        compare(&|_| ());
        compare(&|cut| cut.slices = other.slices.clone());
        (0..ours.public.len()).for_each(|at| compare(&|cut| cut.public[at] += Fr::from(1)));
        for (chunk, slice) in other.slices.iter().enumerate() {
            compare(&|cut| cut.slices[chunk] = slice.clone());
            let bytes = ours.slices[chunk].len();
            for at in (0..bytes).step_by(bytes.div_ceil(6)) {
                compare(&|cut| cut.slices[chunk][at] ^= 1);
            }
        }
        assert!(refused > 3 * ours.slices.len(), "{refused}");
    }
}
