mod sending;

use std::path::PathBuf;

use anyhow::{Context, Result};
use shardproof_client::{RegisterOptions, Registration};
use shardproof_prover::Scheme;

use self::sending::Sending;
use crate::costs::describe_gas;
use crate::layout::LayoutOptions;
use crate::output::{Outcome, Output};
use crate::provenance::Provenance;
use crate::{files, noir, progress, service::Service, size};

/// Register a circuit with a service, wait for its keys, fetch its shards, and print its id.
#[derive(clap::Args)]
pub struct Args {
    /// A .r1cs file, a compiled Noir program, a constraint system of gnark, or a generated circuit.
    #[arg(long)]
    circuit: PathBuf,
    /// Gates a chunk, a power of two. Each size has its own id, and all have one verifying key
    /// [default: what suited the fleet when the file was first registered].
    #[arg(long, value_parser = size::parse::<u64>)]
    chunk_size: Option<u64>,
    // It lets a grown fleet share a job, and a shrunken one use larger chunks: a gate took 3.72 µs
    // at 2^17, and 4.76 at 2^14. Off, since it gives a new id, and scripts that register at every
    // start need the old one. Turn it on when plain `register` says that the cut no longer suits.
    // See journal/another-cut.md.
    /// Take the chunk size that suits the fleet now.
    #[arg(long, conflicts_with = "chunk_size")]
    recut: bool,
    /// The commitment scheme: pst or powers [default: that of the service's first setup].
    #[arg(long)]
    scheme: Option<Scheme>,
    #[command(flatten)]
    layout: LayoutOptions,
    /// The .wasm file of `circom --wasm`. With it, a batch can be submitted as its JSON inputs.
    #[arg(long)]
    calculator: Option<PathBuf>,
    /// Where to write the verifying key.
    #[arg(long)]
    key: Option<PathBuf>,
    /// Where to write its Solidity verifier, as `shardproof contract` does.
    #[arg(long)]
    contract: Option<PathBuf>,
    // It saves a download, of 805 MB for `rollup` at 2^25 gates (journal/blame-at-scale.md); the
    // time was not measured. Off, since `submit` needs the shards to slice a witness
    // (journal/narrow-links.md). Turn it on if this machine will slice none.
    /// Do not fetch the shards that slicing needs: batches will be sent from another machine, or
    /// as plain files.
    #[arg(long)]
    no_shards: bool,
    #[command(flatten)]
    service: Service,
}

pub fn run(mut args: Args, output: Output) -> Result<Outcome> {
    let _copies = (
        files::unpipe(&mut args.circuit)?,
        args.calculator.as_mut().map(files::unpipe).transpose()?,
    );
    // Keys can take minutes, so a wrong file is refused first.
    args.calculator.as_deref().map(files::read_calculator).transpose()?;
    let _lowered = noir::lower(&mut args.circuit, args.layout.form())?;
    let (info, key) = args.service.call(async |client| {
        let Sending { converted, asked } =
            Sending::choose(&client, &args.circuit, &args.layout, args.scheme).await?;
        let witnesses = (asked.witnesses > 1).then_some(args.layout.witnesses);
        let width = asked.is_wide().then_some(args.layout.width);
        let options =
            RegisterOptions { scheme: args.scheme, chunk_size: args.chunk_size, witnesses, width };
        let file = converted.as_deref().unwrap_or(&args.circuit);
        let bar = progress::bar("registering", 1);
        let show = |registration: &Registration| {
            if let Registration::Generating { chunks_done, chunks, .. } = *registration {
                bar.set_length(chunks.into());
                bar.set_position(chunks_done.into());
            }
        };
        let mut info = client.register_with(file, options, show).await?;
        let best = client.best_chunk_size(info.id).await?;
        if best != 1 << info.log_chunk && args.recut {
            info = client
                .register_with(file, RegisterOptions { chunk_size: Some(best), ..options }, show)
                .await?;
        } else if best != 1 << info.log_chunk && args.chunk_size.is_none() {
            tracing::info!("chunks of 2^{} would suit the fleet now: see --recut", best.ilog2());
        }
        if let Some(file) = &args.calculator {
            tracing::info!("compiling the calculator");
            let stored = client.set_calculator(info.id, file).await;
            stored.context("the circuit is registered, but not its calculator")?;
            if !args.no_shards {
                client.prepare_calculator(info.id).await?;
            }
        }
        let key = client.verifying_key(info.id).await?;
        if let Some(path) = &args.key {
            files::write(path, &key.to_bytes())?;
        }
        if let Some(path) = &args.contract {
            super::contract::write(&key, path)
                .context("the circuit is registered, but has no contract")?;
        }
        if !args.no_shards
            && let Err(error) = client.prepare(info.id).await
        {
            tracing::warn!(%error, "cannot fetch the shards now; the first batches will");
        }
        Ok((info, key))
    })?;
    let (source, gates, chunks) = (Provenance::of_circuit(&info), info.gates, info.chunks);
    tracing::info!(
        "{gates} gates, in {chunks} chunks of 2^{}, with keys from {source}",
        info.log_chunk
    );
    args.layout.note_slots(info.log_rows, info.slots);
    tracing::info!("{}", describe_gas(&key, args.layout.witnesses));
    source.warn();
    output.yes(&info, info.id)
}
