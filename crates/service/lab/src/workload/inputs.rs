//! A circom circuit of full size with its calculator, for tenants who start from JSON.
//!
//! Signing fresh transactions would take longer than proving them. So inputs come from a pool, and a
//! public serial number makes each statement new.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use serde_json::Value;
use shardproof_circuit::Witness;

use super::{Witnesses, Workload};

/// It is prime, so that consecutive batches have different ones.
pub(super) const POOL: u64 = 61;

struct Pool {
    inputs: Vec<Value>,
    calculator: PathBuf,
    seed: u64,
}

/// `folder` is from `make.mjs --serial`, and its circuit counts as so many `gates`.
pub(super) fn prepare(name: &str, folder: &Path, gates: u64, seed: u64) -> Result<Workload> {
    let read = |at| fs::read(folder.join(format!("inputs/{at:04}.json")));
    let files = (0..POOL).map(read).collect::<Result<Vec<_>, _>>()?;
    let inputs = files.iter().map(|it| serde_json::from_slice(it)).collect::<Result<_, _>>()?;
    let (circuit, calculator) =
        (folder.join("circuit.r1cs"), folder.join("circuit_js/circuit.wasm"));
    Ok(Workload {
        kind: name.into(),
        gates,
        constraints: None,
        circuit,
        witness_bytes: files[0].len() as u64,
        witnesses: Arc::new(Pool { inputs, calculator, seed }),
    })
}

impl Witnesses for Pool {
    fn write(&self, number: u64, path: &Path) -> Result<Witness> {
        let mut input = self.inputs[(number.wrapping_add(self.seed) % POOL) as usize].clone();
        input["serial"] = number.to_string().into();
        fs::write(path, input.to_string())?;
        Ok(Witness::from_values(&[number.into()]))
    }

    fn calculator(&self) -> Option<&Path> {
        Some(&self.calculator)
    }
}
