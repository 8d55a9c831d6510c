//! Which file `register` sends.
//!
//! The service converts a .r1cs file in the default way. Any other choice is made here, so that a
//! circuit's id still tells its verifying key. A contract may be deployed for that key, so a command
//! that is repeated sends what it sent before, whichever version ran it then.

use std::path::Path;

use anyhow::{Context, Result};
use shardproof_circuit::{Circuit, Digest, R1csChoice};
use shardproof_client::{CircuitInfo, Client};
use shardproof_prover::Scheme;
use tempfile::{NamedTempFile, TempPath};

use crate::layout::{self, LayoutOptions};

/// The most that `--witnesses` could be when it only chose a layout.
const MAX_HINT: u16 = 64;

pub struct Sending {
    /// In place of the user's file.
    pub converted: Option<TempPath>,
    pub witnesses: u16,
}

impl Sending {
    pub async fn choose(
        client: &Client,
        file: &Path,
        options: &LayoutOptions,
        scheme: Option<Scheme>,
    ) -> Result<Self> {
        // What the command line alone decides, and so what was sent before the service was asked.
        let usual = options.conversion_under(scheme.unwrap_or(Scheme::Powers));
        let witnesses = options.witnesses;
        let is_ours = usual.choice != R1csChoice::default();
        let circuit = is_ours.then(|| layout::open(file, usual)).transpose()?;
        let mut sending = Self { converted: circuit.as_ref().map(written).transpose()?, witnesses };
        if matches!(usual.choice, R1csChoice::Given(_)) || !is_ours && witnesses == 1 {
            return Ok(sending);
        }
        let service = client.key_making().await?;
        // The service refuses a scheme that it has no setup for.
        let setup = service.setups.iter().find(|it| scheme.is_none_or(|own| own == it.scheme));
        if let Some((made, due)) =
            circuit.zip(setup.map(|it| options.conversion((it.scheme, it.log_rows))))
            && (due.choice != usual.choice || made.gates() > due.most_rows)
            && !service.inherited.contains(&sending.id(file)?)
        {
            sending.converted = Some(written(&layout::open(file, due)?)?);
        }
        if service.registered.contains(&sending.id(file)?) {
            return Ok(sending);
        }
        // Retiring such a circuit is a way to get a new key.
        let active = client.circuits().await?.into_iter().map(|it| it.id);
        let earlier = Vec::from_iter(active.filter(|id| service.inherited.contains(id)));
        Ok(Self::with_a_hint(&earlier, file, options)?.unwrap_or(sending))
    }

    /// What this command sent when `--witnesses` only chose a layout, if the tenant has that circuit.
    fn with_a_hint(
        earlier: &[Digest],
        file: &Path,
        options: &LayoutOptions,
    ) -> Result<Option<Self>> {
        let own = Digest::of_files([file])?;
        let has_any = earlier.iter().any(|&id| id != own);
        if !has_any || !(2..=MAX_HINT).contains(&options.witnesses) {
            return Ok(None);
        }
        let choice = match options.choice() {
            R1csChoice::Cheapest { witnesses } => R1csChoice::CheapestRowByRow { witnesses },
            other => other,
        };
        let hinted = Self { converted: Some(written(&layout::open(file, choice)?)?), witnesses: 1 };
        let id = hinted.id(file)?;
        if id == own || !earlier.contains(&id) {
            return Ok(None);
        }
        tracing::warn!(
            "an earlier version registered this file as {id}, so that key is kept, and it stacks no \
             witnesses: for a new id and verifying key, add `--layout quintic`, or whichever \
             `shardproof inspect` shows first"
        );
        Ok(Some(hinted))
    }

    fn id(&self, file: &Path) -> Result<Digest> {
        let sent = Digest::of_files([self.converted.as_deref().unwrap_or(file)])?;
        Ok(CircuitInfo::first_id(sent, self.witnesses.into()))
    }
}

fn written(circuit: &Circuit) -> Result<TempPath> {
    let path = NamedTempFile::new()?.into_temp_path();
    circuit.write_to(&path).with_context(|| format!("cannot write {}", path.display()))?;
    Ok(path)
}
