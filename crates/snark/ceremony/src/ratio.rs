//! Checks that points in G1 are what the secrets in G2 say, by the prover's [`all_scaled`].

use ark_ec::AffineRepr;
use shardproof_prover::PstSetup;
use shardproof_prover::commitment::{Forgery, all_scaled};
use shardproof_verifier::{G1Affine, G2Affine};

use crate::Flaw;
use crate::error::Stop;
use crate::table::Table;

/// `M[0] = G`, and `M[2^j + i] = τ_j·M[i]` for `i < 2^j`.
pub fn check_table(
    table: &Table,
    tau: &[G2Affine],
    done: &(dyn Fn(u64) + Sync),
) -> Result<(), Stop> {
    if table.points(0..1)? != [G1Affine::generator()] {
        return Err(Flaw::Generator.into());
    }
    tau.iter().enumerate().try_for_each(|(j, tau)| {
        let holds = all_scaled::<Stop>(1 << j, tau, done, |run| {
            let above = (1 << j) + run.start..(1 << j) + run.end;
            Ok([table.points(run)?, table.points(above)?])
        })?;
        if holds { Ok(()) } else { Err(Flaw::Points(j).into()) }
    })
}

pub fn check_setup(setup: &PstSetup, done: &(dyn Fn(u64) + Sync)) -> Result<(), Stop> {
    setup.check(setup.log_rows(), done).map_err(|forgery| match forgery {
        Forgery::Generator => Flaw::Generator.into(),
        Forgery::Sums(level) => Flaw::Sums(level).into(),
        Forgery::Points(variable) => Flaw::Points(variable).into(),
        other => shardproof_circuit::Error::from(other).into(),
    })
}
