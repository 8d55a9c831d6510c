//! The setups that circuits' keys are made from: one for each commitment scheme at most.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use shardproof_protocol::api::ApiError;
use shardproof_prover::{Scheme, Setup};

use super::bad_request;

pub struct Setups(Vec<Setup>);

impl Setups {
    pub fn open(paths: &[PathBuf], allow_insecure: bool) -> anyhow::Result<Self> {
        let mut setups: Vec<Setup> = Vec::new();
        for path in paths {
            let srs = path.display();
            let setup = Setup::open(path).with_context(|| format!("cannot read {srs}"))?;
            ensure!(
                allow_insecure || !setup.is_insecure(),
                "{srs} was made from a seed, so proofs could be forged: use a ceremony's setup, or \
                 pass --allow-insecure-setup for a test"
            );
            let scheme = setup.scheme();
            ensure!(
                setups.iter().all(|earlier| earlier.scheme() != scheme),
                "{srs} is a second setup for the scheme {scheme}: give only the larger"
            );
            setups.push(setup);
        }
        ensure!(!setups.is_empty(), "a service needs a setup");
        Ok(Self(setups))
    }

    /// With no scheme, the first.
    pub fn choose(&self, scheme: Option<Scheme>) -> Result<&Setup, ApiError> {
        let Some(scheme) = scheme else { return Ok(&self.0[0]) };
        self.0.iter().find(|setup| setup.scheme() == scheme).ok_or_else(|| {
            bad_request(format!("the service has no setup for the scheme {scheme}: its operator can add one with --srs"))
        })
    }
}
