//! Where a gate's time goes, on one thread: one chunk from the middle of a 2^20-gate circuit.
//!
//! `cargo bench -p shardproof-prover --bench chunk -- [KIND] [LOG_CHUNK] [SCHEME] [xWITNESSES]`.
//! Each figure is the least of a few runs, in nanoseconds a row of one witness.

use std::sync::Arc;
use std::time::Instant;

use shardproof_circuit::generate::{Generator, Kind};
use shardproof_prover::fixture::{Fixture, check_chunk};
use shardproof_prover::{AfterBarrier, Carried, Chunk, Scheme, Shard, slice};

const RUNS: usize = 5;

/// The least time of each stage, in the order in which they were first run.
#[derive(Default)]
struct Stopwatch(Vec<(String, f64)>);

impl Stopwatch {
    fn time<T>(&mut self, stage: impl ToString, work: impl FnOnce() -> T) -> T {
        let (stage, start) = (stage.to_string(), Instant::now());
        let result = work();
        let nanos = start.elapsed().as_nanos() as f64;
        match self.0.iter_mut().find(|(known, _)| *known == stage) {
            Some((_, least)) => *least = least.min(nanos),
            None => self.0.push((stage, nanos)),
        }
        result
    }

    fn print(&self, title: &str, rows: f64) {
        let total: f64 = self.0.iter().map(|(_, nanos)| nanos).sum();
        let stages = self.0.iter().map(|(stage, nanos)| format!("{stage} {:.0}", nanos / rows));
        println!(
            "  {title}: {}; in all {:.0}",
            stages.collect::<Vec<_>>().join(", "),
            total / rows
        );
    }
}

fn measure(scheme: Scheme, kind: Kind, log_chunk: u8, witnesses: u64) {
    let (folder, generator) =
        (tempfile::tempdir().unwrap(), Generator::new(kind, 1 << 20, 1).unwrap());
    let circuit = generator.write_circuit(folder.path().join("circuit")).unwrap();
    let witness =
        |batch: u64| generator.write_witness(batch, folder.path().join(batch.to_string())).unwrap();
    let batch: Vec<_> = (0..witnesses).map(witness).collect();
    let cut = Fixture::under(scheme, &circuit, &batch[0], log_chunk).with_witnesses(&batch);
    let schedule = cut.few_barriers();
    let (_, history) = cut.attempt(schedule.clone(), |_, _, _| ());
    let middle = cut.shards.len() / 2;
    let own: Vec<_> = history.iter().map(|(query, answers)| (query, &answers[middle])).collect();
    let place = cut.key.place(middle as u32);

    let [mut keys, mut job, mut others] = [(); 3].map(|()| Stopwatch::default());
    let mut held = 0;
    let mut run = || {
        let shard =
            Arc::new(keys.time("shard", || Shard::from_bytes(&cut.shards[middle]).unwrap()));
        let basis = keys.time("basis", || cut.basis(middle as u32));
        let load = || Chunk::new(place, shard.clone(), &cut.slices_of(place.chunk)).unwrap();
        let mut chunk = job.time("load", load);
        for (barrier, (query, _)) in own.iter().enumerate() {
            job.time(format!("{barrier}:{}", query.step()), || chunk.answer(query, Some(&basis)));
            held = held.max(shard.memory_bytes() + basis.memory_bytes() + chunk.memory_bytes());
        }
        others.time("slice", || slice(&shard, &batch[0], &Carried::default()).unwrap());
        others.time("takeover", || load().answer(own[1 + schedule.0.len()].0, None));
        others.time("check", || check_chunk(&cut.key, cut.array(), &own, &mut load()));
    };
    let pool = |threads| rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
    let one_thread = pool(1);
    one_thread.install(|| (0..RUNS).for_each(|_| run()));

    let (mut shared, mut combining) = (Stopwatch::default(), Stopwatch::default());
    let (basis, four_threads) = (cut.basis(place.chunk), pool(4));
    for _ in 0..RUNS {
        let mut chunk = cut.chunk(place.chunk);
        let mut combiner = cut.combiner(schedule.clone());
        for (barrier, (query, answers)) in history.iter().enumerate() {
            let stage = format!("{barrier}:{}", query.step());
            shared.time(&stage, || four_threads.install(|| chunk.answer(query, Some(&basis))));
            let absorb = || one_thread.install(|| combiner.absorb(answers));
            if let AfterBarrier::Next(next) = combining.time(&stage, absorb) {
                combiner = next;
            }
        }
    }

    let each = |inputs: &[Vec<u8>]| inputs.iter().map(Vec::len).sum::<usize>() as f64 / 1048576.0;
    let replies: usize = own.iter().map(|(_, answer)| answer.to_bytes().len()).sum();
    println!(
        "{scheme}, {kind}, chunks of 2^{log_chunk}: bytes a gate: shard {:.1}, slice {:.3}; replies {replies} bytes; holds {} MiB",
        each(&cut.shards),
        each(&cut.slices),
        held >> 20
    );
    let rows = (witnesses << log_chunk) as f64;
    keys.print("once a circuit", rows);
    job.print("each job", rows);
    shared.print("on four threads", rows);
    others.print("elsewhere", rows);
    combining.print("combining, in µs a proof", 1000.0);
}

fn main() {
    let kinds: Vec<Kind> = std::env::args().filter_map(|arg| arg.parse().ok()).collect();
    let sizes: Vec<u8> = std::env::args().filter_map(|arg| arg.parse().ok()).collect();
    let scheme = std::env::args().find_map(|arg| arg.parse().ok()).unwrap_or(Scheme::Pst);
    let witnesses =
        std::env::args().find_map(|arg| arg.strip_prefix('x')?.parse().ok()).unwrap_or(1);
    for &kind in if kinds.is_empty() { &Kind::ALL[..] } else { &kinds } {
        for &log_chunk in if sizes.is_empty() { &[14, 17][..] } else { &sizes } {
            measure(scheme, kind, log_chunk, witnesses);
        }
    }
}
