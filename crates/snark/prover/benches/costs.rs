//! What each barrier costs a worker, beside the weight that receipts give it.
//!
//! `cargo bench -p shardproof-prover --bench costs -- [SCHEME] [LAYOUT] [xWITNESSES] [lanes] [LOG_CHUNK] CIRCUIT...`
//!
//! A circuit is a generator's name, or a folder that `circuits/make.mjs` made. It prints a line of
//! JSON for each, in nanoseconds a row of one thread's CPU time: the least of a few runs, added
//! over the chunks. The first barrier includes deriving the chunk from its slices.
//! With `lanes`, the witnesses are the lanes of one group, and else they lie side by side.

use std::{error::Error, path::Path, sync::Arc, time::Duration};

use rustix::time::{ClockId, clock_gettime};
use shardproof_circuit::generate::Generator;
use shardproof_circuit::{Circuit, R1csChoice, R1csLayout, Witness};
use shardproof_prover::{Chunk, Plan, Scheme, Shard, fixture::Fixture};

const RUNS: usize = 3;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

fn open(
    name: &str,
    witnesses: u8,
    layout: Option<R1csLayout>,
    scratch: &Path,
) -> Result<(Circuit, Vec<Witness>)> {
    if let Ok(kind) = name.parse() {
        let generator = Generator::new(kind, 1 << 17, 1)?;
        let witness = |n: u8| generator.write_witness(n.into(), scratch.join(n.to_string()));
        let witnesses = (0..witnesses).map(witness).collect::<std::result::Result<_, _>>()?;
        return Ok((generator.write_circuit(scratch.join("circuit"))?, witnesses));
    }
    let witness = |n| Witness::open(format!("{name}/witnesses/{n:04}.wtns"));
    Ok((
        Circuit::open_with(
            format!("{name}/circuit.r1cs"),
            layout.map_or(R1csChoice::Cheapest { witnesses }, R1csChoice::Given),
        )?,
        (0..witnesses).map(witness).collect::<std::result::Result<_, _>>()?,
    ))
}

fn measure(cut: &Fixture, plan: &Plan) -> Vec<Duration> {
    let cpu = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let (_, history) = cut.attempt(plan.outline().schedule.clone(), |_, _, _| ());
    let thread = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    let mut total = vec![Duration::ZERO; history.len()];
    for number in 0..cut.shards.len() as u32 {
        let shard = Arc::new(Shard::from_bytes(&cut.shards[number as usize]).unwrap());
        let (basis, place, slices) =
            (cut.basis(number), cut.array().place(number), cut.slices_of(number));
        let mut least = vec![Duration::MAX; history.len()];
        let mut run = || {
            let mut start = cpu();
            let mut chunk = Chunk::new(place, shard.clone(), &slices).unwrap();
            for ((query, _), least) in history.iter().zip(&mut least) {
                chunk.answer(query, Some(&basis));
                (*least, start) = ((cpu() - start).min(*least), cpu());
            }
        };
        thread.install(|| (0..RUNS).for_each(|_| run()));
        total.iter_mut().zip(least).for_each(|(total, least)| *total += least);
    }
    total
}

fn main() -> Result<()> {
    let (mut scheme, mut witnesses, mut log_chunk, mut layout) = (Scheme::Pst, 1, 14, None);
    let mut has_lanes = false;
    for word in std::env::args().skip(1).filter(|word| word != "--bench") {
        if let Ok(given) = word.parse() {
            scheme = given;
        } else if let Some(given) = R1csLayout::ALL.into_iter().find(|it| it.name() == word) {
            layout = Some(given);
        } else if word == "lanes" {
            (scheme, has_lanes) = (Scheme::Powers, true);
        } else if let Some(Ok(given)) = word.strip_prefix('x').map(str::parse) {
            witnesses = given;
        } else if let Ok(given) = word.parse() {
            log_chunk = given;
        } else {
            let scratch = tempfile::tempdir()?;
            let (circuit, batch) = open(&word, witnesses, layout, scratch.path())?;
            let log_lanes = witnesses.next_power_of_two().ilog2() as u8;
            let cut = match has_lanes {
                true => Fixture::stacked(&circuit, &batch, log_lanes, log_chunk)
                    .with_lanes(1, log_lanes),
                false => {
                    Fixture::under(scheme, &circuit, &batch[0], log_chunk).with_witnesses(&batch)
                }
            };
            let plan = cut.plan(cut.few_barriers());
            let a_row = |time: &Duration| time.as_nanos() / u128::from(circuit.gates());
            let measured: Vec<_> = measure(&cut, &plan).iter().map(a_row).collect();
            let steps: Vec<_> = plan.barriers().iter().map(|it| it.name).collect();
            let weights: Vec<_> =
                plan.usual_costs().iter().map(|micros| (1000 * micros) >> log_chunk).collect();
            let (name, outline) = (word.rsplit('/').next().unwrap_or_default(), plan.outline());
            println!(
                r#"{{"circuit":"{name}","scheme":"{scheme}","witnesses":{witnesses},"log_chunk":{log_chunk},"rows":{},"slice_bytes":{},"shard_bytes":{},"row":"{:?}","widths":{:?},"steps":{steps:?},"measured":{measured:?},"weights":{weights:?}}}"#,
                circuit.gates(),
                cut.slices.concat().len(),
                cut.shards.concat().len(),
                outline.row,
                outline.schedule.0
            );
        }
    }
    Ok(())
}
