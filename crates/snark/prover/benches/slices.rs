//! What travels for a circuit, and what saving it costs, on one thread.
//!
//! `cargo bench -p shardproof-prover --bench slices -- CIRCUIT WITNESS.wtns LOG_CHUNK...`
//! Each time is the least of a few runs, in nanoseconds of CPU a row.

use std::{error::Error, sync::Arc, time::Duration};

use rustix::time::{ClockId, clock_gettime};
use shardproof_circuit::{Circuit, Witness};
use shardproof_prover::fixture::Fixture;
use shardproof_prover::{Carried, Chunk, Shard, slice_in_order};

const RUNS: usize = 5;

fn least_cpu<T>(mut work: impl FnMut() -> T) -> f64 {
    let cpu =
        || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).expect("it is positive");
    let run = |_| {
        let start = cpu();
        std::hint::black_box(work());
        cpu() - start
    };
    (0..RUNS).map(run).min().unwrap_or_default().as_nanos() as f64
}

fn main() -> Result<(), Box<dyn Error>> {
    let args: Vec<_> = std::env::args().skip(1).filter(|arg| arg != "--bench").collect();
    let [circuit, witness, sizes @ ..] = &args[..] else { return Ok(()) };
    let (circuit, witness) = (Circuit::open(circuit)?, Witness::open(witness)?);
    let sources = circuit.source_constraints(0..circuit.gates())?;
    let rows = circuit.gates() as f64;
    let constraints = sources.iter().max().map_or(rows, |&last| f64::from(last) + 1.0);
    let thread = rayon::ThreadPoolBuilder::new().num_threads(1).build()?;
    for size in sizes {
        let cut = Fixture::new(&circuit, &witness, size.parse()?);
        let decode = || cut.shards.iter().map(|it| Shard::from_bytes(it).unwrap().into()).collect();
        let shards: Vec<Arc<Shard>> = decode();
        let slice = || slice_in_order(&shards, &witness, &mut Carried::default()).unwrap();
        let left = || Vec::from_iter(shards.iter().map(|it| Carried::left_by(it, &witness)));
        let mut lefts = Vec::from_iter((0..RUNS).map(|_| left()));
        let in_order = || {
            let mut carried = Carried::default();
            for (shard, left) in shards.iter().zip(lefts.pop().unwrap()) {
                match left {
                    Some(left) => carried.extend(shard, left).unwrap(),
                    None => carried.absorb(shard, &witness).unwrap(),
                }
            }
        };
        let serial = thread.install(|| least_cpu(in_order)) / rows;
        let load = |(chunk, shard): (u32, &Arc<Shard>)| {
            Chunk::new(cut.key.place(chunk), shard.clone(), &cut.slices_of(chunk))
                .map(drop)
                .unwrap()
        };
        let [decode, slice, load] = thread.install(|| {
            [least_cpu(decode), least_cpu(slice), least_cpu(|| (0..).zip(&shards).for_each(load))]
                .map(|nanos| nanos / rows)
        });
        let bytes = |inputs: &[Vec<u8>]| inputs.iter().map(Vec::len).sum::<usize>() as f64;
        println!(
            "{rows} rows in chunks of 2^{size}: slices {:.3} bytes a constraint, shards {:.1} a row; \
             decode {decode:.0}, slice {slice:.0} (serial {serial:.0}), load {load:.0}",
            bytes(&cut.slices) / constraints,
            bytes(&cut.shards) / rows,
        );
    }
    Ok(())
}
