//! Which file `register` sends.
//!
//! The service converts a .r1cs file in the default way. Any other choice is made here, so that a
//! circuit's id still tells its verifying key. A contract may be deployed for that key, so a command
//! that is repeated sends what it sent before. If the records do not show what that was, it is refused.
//! gnark's files are always converted here.

use std::path::Path;

use anyhow::{Context, Result, bail};
use shardproof_circuit::{Circuit, R1csChoice, R1csLayout};
use shardproof_client::{CircuitInfo, Client};
use shardproof_digest::Digest;
use shardproof_prover::{Scheme, Slotting};
use tempfile::{NamedTempFile, TempPath};

use crate::layout::{self, LayoutOptions};

/// The most that `--witnesses` could be when it only chose a layout.
const MAX_HINT: u16 = 64;

pub struct Sending {
    /// In place of the user's file.
    pub converted: Option<TempPath>,
    pub asked: Slotting,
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
        let (witnesses, asked) = (options.witnesses, options.slotting());
        let is_ours = usual.choice != R1csChoice::default() || layout::is_gnarks(file);
        let circuit = is_ours.then(|| layout::open(file, usual)).transpose()?;
        let mut sending = Self { converted: circuit.as_ref().map(written).transpose()?, asked };
        if matches!(usual.choice, R1csChoice::Given(_)) || !is_ours && witnesses == 1 {
            return Ok(sending);
        }
        let service = client.key_making().await?;
        // The service refuses a scheme that it has no setup for.
        let setup = service.setups.iter().find(|it| scheme.is_none_or(|own| own == it.scheme));
        let due = setup.map(|it| options.conversion((it.scheme, it.log_rows)));
        if let Some((made, due)) = circuit.zip(due)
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
        if let Some((id, kept)) = Self::with_a_hint(&earlier, file, options)?
            && let Some(new) = R1csLayout::of(layout::open(file, due.unwrap_or(usual))?.relation())
        {
            bail!(
                "an earlier version registered this file as {id}, perhaps by this very command, which \
                 now makes another verifying key. Say which you want, in place of any --layout and \
                 --witnesses:\n  `--layout {}` keeps that id and its key, as a deployed contract needs\n  \
                 `--layout {} --witnesses {witnesses}` gives the key that `keygen` makes today",
                kept.name(),
                new.name(),
            );
        }
        Ok(sending)
    }

    /// What this command sent when `--witnesses` only chose a layout, if the tenant has that circuit.
    fn with_a_hint(
        earlier: &[Digest],
        file: &Path,
        options: &LayoutOptions,
    ) -> Result<Option<(Digest, R1csLayout)>> {
        let own = Digest::of_files([file])?;
        let has_any = earlier.iter().any(|&id| id != own);
        if !has_any || options.width > 1 || !(2..=MAX_HINT).contains(&options.witnesses) {
            return Ok(None);
        }
        let choice = match options.choice() {
            R1csChoice::Cheapest { witnesses } => R1csChoice::CheapestRowByRow { witnesses },
            other => other,
        };
        let circuit = layout::open(file, choice)?;
        let id = Self { converted: Some(written(&circuit)?), asked: Slotting::of(None, None) }
            .id(file)?;
        let is_known = id != own && earlier.contains(&id);
        Ok(R1csLayout::of(circuit.relation()).filter(|_| is_known).map(|layout| (id, layout)))
    }

    fn id(&self, file: &Path) -> Result<Digest> {
        let sent = Digest::of_files([self.converted.as_deref().unwrap_or(file)])?;
        Ok(CircuitInfo::first_id(sent, self.asked))
    }
}

fn written(circuit: &Circuit) -> Result<TempPath> {
    let path = NamedTempFile::new()?.into_temp_path();
    circuit.write_to(&path).with_context(|| format!("cannot write {}", path.display()))?;
    Ok(path)
}
