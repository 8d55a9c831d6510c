//! CPU time of halo2's own prover and of ours for the same circuits, alternately on one thread.
//!
//! `cargo bench -p shardproof-halo2 --features halo2-axiom/asm -- [NAME]`. Both sides start from the
//! assigned circuit with their keys made, so both pay for synthesis. Both proofs are verified.

#[path = "../tests/suite/circuits/mod.rs"]
mod circuits;
#[path = "../tests/suite/prover.rs"]
mod prover;

use std::time::Duration;

use circuits::{base, wide};
use halo2_axiom::halo2curves::bn256::{Bn256, Fr};
use halo2_axiom::plonk::{Circuit, keygen_pk2};
use halo2_axiom::poly::kzg::commitment::ParamsKZG;
use halo2_base::utils::testing::{check_proof_with_instances, gen_proof_with_instances};
use rustix::time::{ClockId, clock_gettime};
use shardproof_halo2::Imported;

const RUNS: usize = 3;

fn main() {
    println!(
        "| circuit | halo2's rows | our rows | halo2, s | ours, s | of which synthesis | ratio | slices, MB |"
    );
    compare("range", 15, || base::range_checks(15, 14, 10_000, 0));
    compare("poseidon", 15, || base::poseidon(15, 58, 0));
    compare("ecdsa", 15, || base::ecdsa(15, 14, 0));
    compare("hash-a-row", 11, || wide::poseidon(2_040, 0));
}

fn compare<C: Circuit<Fr> + Send>(name: &str, k: u32, assigned: impl Fn() -> base::Assigned<C>) {
    if std::env::args().skip(1).any(|wanted| !wanted.starts_with('-') && wanted != name) {
        return;
    }
    let (circuit, instances) = assigned();
    let columns: Vec<&[Fr]> = instances.iter().map(Vec::as_slice).collect();
    let parameters = ParamsKZG::<Bn256>::setup(k, halo2_rand::thread_rng());
    let their_key = keygen_pk2(&parameters, &circuit, true).unwrap();
    let imported =
        Imported::new(k, &circuit, &Vec::from_iter(instances.iter().map(Vec::len))).unwrap();
    let our_keys = prover::keys(imported.circuit());

    let (mut seconds, mut slice_bytes) = ([[0.0; RUNS]; 3], 0);
    for run in 0..RUNS {
        let [theirs, ours] = [assigned().0, assigned().0];
        let (proof, proving) =
            timed(|| gen_proof_with_instances(&parameters, &their_key, theirs, &columns));
        check_proof_with_instances(&parameters, their_key.get_vk(), &proof, &columns, true);
        let (imported, instances) = (&imported, &instances);
        let (witness, synthesis) = timed(move || imported.witness(&ours, instances).unwrap());
        let (proved, rest) = timed(|| prover::prove(&our_keys, &[witness], 16).unwrap());
        slice_bytes = proved.slice_bytes;
        seconds
            .iter_mut()
            .zip([proving, synthesis + rest, synthesis])
            .for_each(|(all, it)| all[run] = it);
    }
    let [theirs, ours, synthesis] = seconds.map(|mut runs| {
        runs.sort_by(f64::total_cmp);
        runs[RUNS / 2]
    });
    let (rows, ratio, slices) =
        (imported.circuit().gates(), ours / theirs, slice_bytes as f64 / 1e6);
    println!(
        "| {name} | 2^{k} | {rows} | {theirs:.2} | {ours:.2} | {synthesis:.2} | {ratio:.2} | {slices:.2} |"
    );
}

fn timed<T: Send>(work: impl FnOnce() -> T + Send) -> (T, f64) {
    let cpu = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap().as_secs_f64();
    let (thread, start) = (rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap(), cpu());
    (thread.install(work), cpu() - start)
}
