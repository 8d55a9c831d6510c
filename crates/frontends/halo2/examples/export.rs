//! Writes a halo2 circuit and some of its witnesses as files for `keygen`, `register` or the benchmark.
//!
//! `cargo run --release -p shardproof-halo2 --example export -- NAME FOLDER WITNESSES`

#[path = "../tests/suite/circuits/mod.rs"]
mod circuits;

use std::{error::Error, fs, path::Path};

use circuits::{base, wide};
use halo2_axiom::{halo2curves::bn256::Fr, plonk::Circuit};
use shardproof_halo2::Imported;

type Outcome = Result<(), Box<dyn Error>>;

fn main() -> Outcome {
    let [name, folder, count] = <[_; 3]>::try_from(Vec::from_iter(std::env::args().skip(1)))
        .map_err(|_| "give a circuit's name, a folder and a number of witnesses")?;
    let (folder, count) = (Path::new(&folder), count.parse()?);
    match &name[..] {
        "range" => export(15, folder, count, |seed| base::range_checks(15, 14, 10_000, seed)),
        "poseidon" => export(15, folder, count, |seed| base::poseidon(15, 58, seed)),
        "ecdsa" => export(15, folder, count, |seed| base::ecdsa(15, 14, seed)),
        "hash-a-row" => export(15, folder, count, |seed| wide::poseidon(20_000, seed)),
        _ => Err("the circuits are range, poseidon, ecdsa and hash-a-row".into()),
    }
}

fn export<C: Circuit<Fr>>(
    k: u32,
    folder: &Path,
    count: u64,
    assigned: impl Fn(u64) -> base::Assigned<C>,
) -> Outcome {
    fs::create_dir_all(folder.join("witnesses"))?;
    let (circuit, instances) = assigned(0);
    let imported = Imported::new(k, &circuit, &Vec::from_iter(instances.iter().map(Vec::len)))?;
    imported.circuit().write_to(folder.join("circuit"))?;
    for batch in 0..count {
        let (circuit, instances) = assigned(batch);
        let witness = imported.witness(&circuit, &instances)?;
        witness.write_to(folder.join(format!("witnesses/{batch:04}.wtns")))?;
    }
    Ok(())
}
