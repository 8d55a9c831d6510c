//! The chunk function's CPU time in each step of a whole job, on one thread.
//!
//! `cargo bench -p shardproof-prover --bench job -- LOG_CHUNK CIRCUIT WITNESS...`. Several witnesses
//! are stacked. The proof's digest must be the same on every kernel and at every commit.

use std::{collections::BTreeMap, error::Error, time::Duration};

use rustix::time::{ClockId, clock_gettime};
use shardproof_circuit::{Circuit, Witness};
use shardproof_digest::Digest;
use shardproof_prover::{AfterBarrier, fixture::Fixture};

const RUNS: usize = 5;

/// Adds the time of `work` to that of its step.
fn timed<T>(steps: &mut BTreeMap<String, Duration>, step: &str, work: impl FnOnce() -> T) -> T {
    let cpu = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("it is positive");
    let (start, result) = (cpu(), work());
    *steps.entry(step.into()).or_default() += cpu() - start;
    result
}

fn prove(job: &Fixture) -> (BTreeMap<String, Duration>, Digest) {
    let (mut steps, mut combiner) = (BTreeMap::new(), job.combiner(job.few_barriers()));
    let load = |chunk| (timed(&mut steps, "load", || job.chunk(chunk)), job.basis(chunk));
    let mut chunks = Vec::from_iter((0..job.array().chunks()).map(load));
    // A worker has these from an earlier job.
    chunks.iter().for_each(|(chunk, basis)| basis.keep_sums(chunk.shard()));
    loop {
        let (query, mut answers) = (combiner.query(), Vec::new());
        for (chunk, basis) in &mut chunks {
            let answer = || chunk.answer(query, Some(basis));
            answers.push(timed(&mut steps, &query.step().to_string(), answer));
        }
        match combiner.absorb(&answers) {
            AfterBarrier::Next(next) => combiner = next,
            AfterBarrier::Done(proof) => return (steps, Digest::of(&proof.to_bytes())),
        }
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    shardproof_kernels::keep_heaps(1);
    let arguments = Vec::from_iter(std::env::args().skip(1).filter(|it| it != "--bench"));
    let [log_chunk, circuit, witnesses @ ..] = &arguments[..] else { return Ok(()) };
    let (log_chunk, circuit) = (log_chunk.parse()?, Circuit::open(circuit)?);
    let job = match &witnesses.iter().map(Witness::open).collect::<Result<Vec<_>, _>>()?[..] {
        [one] => Fixture::new(&circuit, one, log_chunk),
        all => {
            Fixture::stacked(&circuit, all, all.len().next_power_of_two().ilog2() as u8, log_chunk)
        }
    };
    let thread = rayon::ThreadPoolBuilder::new().num_threads(1).thread_name(|_| "timed".into());
    let runs = thread.build()?.install(|| [(); RUNS].map(|()| prove(&job)));
    let mut total = Duration::ZERO;
    for step in runs[0].0.keys() {
        let mut times = runs.each_ref().map(|(steps, _)| steps[step]);
        times.sort();
        total += times[RUNS / 2];
        print!("{step} {}, ", times[RUNS / 2].as_millis());
    }
    println!("in all {} ms; proof {:.8}", total.as_millis(), runs[0].1.to_string());
    Ok(())
}
