//! CPU time to prove a circom circuit in each layout, in turn on one thread.
//!
//! `cargo bench -p shardproof-prover --bench layouts -- CIRCUIT.r1cs WITNESS.wtns...`

use std::{error::Error, fs, time::Duration};

use rustix::time::{ClockId, clock_gettime};
use shardproof_circuit::{Circuit, R1csLayout, Witness};
use shardproof_prover::{Keys, Schedule, Scheme, Setup, log_rows, narrowed};

const RUNS: usize = 3;

fn main() -> Result<(), Box<dyn Error>> {
    let paths: Vec<_> = std::env::args().skip(1).filter(|path| path != "--bench").collect();
    let Some((r1cs, witnesses)) = paths.split_first() else { return Ok(()) };
    let witnesses = witnesses.iter().map(Witness::open).collect::<Result<Vec<_>, _>>()?;
    let (r1cs, mut all) = (fs::read(r1cs)?, Vec::new());
    for layout in R1csLayout::ALL {
        let (circuit, folder) = (Circuit::from_r1cs_in(&r1cs, layout)?, tempfile::tempdir()?);
        let setup =
            Setup::insecure(Scheme::Pst, folder.path().join("srs"), log_rows(&circuit), 1, drop)?;
        all.push((layout, Keys::generate(&setup, &circuit, 0, &folder, drop)?, Vec::new(), 0));
    }
    let thread = rayon::ThreadPoolBuilder::new().num_threads(1).build()?;
    let cpu = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
    for _ in 0..RUNS {
        for (_, keys, times, slice_bytes) in &mut all {
            let ((columns, largest), start) = (keys.layout(witnesses.len())?, cpu()?);
            let log_chunk = narrowed(16, columns).min(largest);
            let schedule = Schedule::few_barriers(log_chunk, columns);
            *slice_bytes =
                thread.install(|| keys.prove(&witnesses, log_chunk, schedule, drop))?.slice_bytes;
            times.push(cpu()? - start);
        }
    }
    let chosen = Circuit::from_r1cs(&r1cs)?.digest();
    for (layout, Keys { circuit, .. }, mut times, slice_bytes) in all {
        times.sort();
        let (rows, mark) =
            (circuit.gates(), if circuit.digest() == chosen { ", chosen" } else { "" });
        println!(
            "{layout:?}: {rows} rows, {} links, {:.2?}, {slice_bytes} bytes of slices{mark}",
            links(&circuit)?,
            times[RUNS / 2]
        );
    }
    Ok(())
}

/// The partial sums that only the next row reads. They would need no wiring if a gate could read two rows.
fn links(circuit: &Circuit) -> Result<usize, Box<dyn Error>> {
    let mut rows_of = vec![Vec::new(); circuit.variables() as usize];
    for (number, row) in circuit.read(0..circuit.gates())?.iter().enumerate() {
        row.cells.iter().for_each(|&at| rows_of[at as usize].push(number));
    }
    let sums = rows_of[circuit.witness_len() as usize..].iter();
    Ok(sums.filter(|rows| rows.last() == rows.first().map(|first| first + 1).as_ref()).count())
}
