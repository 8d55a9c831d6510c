use std::path::PathBuf;

use anyhow::Result;
use shardproof_client::Registration;
use shardproof_prover::Scheme;

use crate::output::{Outcome, Output};
use crate::provenance::Provenance;
use crate::{files, progress, service::Service, size};

/// Register a circuit with a service, wait for its keys, fetch its shards, and print its id.
#[derive(clap::Args)]
pub struct Args {
    /// A .r1cs file or a generated circuit.
    #[arg(long)]
    circuit: PathBuf,
    /// Gates a chunk, a power of two [default: what suits the fleet].
    #[arg(long, value_parser = size::parse::<u64>)]
    chunk_size: Option<u64>,
    /// The commitment scheme: pst or powers [default: that of the service's first setup].
    #[arg(long)]
    scheme: Option<Scheme>,
    /// Where to write the verifying key.
    #[arg(long)]
    key: Option<PathBuf>,
    /// Do not fetch the shards that slicing needs: batches will be sent from another machine, or
    /// as plain files.
    #[arg(long)]
    no_shards: bool,
    #[command(flatten)]
    service: Service,
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    let info = args.service.call(async |client| {
        let bar = progress::bar("registering", 1);
        let show = |registration: &Registration| {
            if let Registration::Generating { chunks_done, chunks, .. } = *registration {
                bar.set_length(chunks.into());
                bar.set_position(chunks_done.into());
            }
        };
        let info = client.register_under(args.scheme, &args.circuit, args.chunk_size, show).await?;
        if let Some(path) = &args.key {
            files::write(path, &client.verifying_key(info.id).await?.to_bytes())?;
        }
        if !args.no_shards
            && let Err(error) = client.prepare(info.id).await
        {
            tracing::warn!(%error, "cannot fetch the shards now; the first batches will");
        }
        Ok(info)
    })?;
    let (source, gates, chunks) = (Provenance::of_circuit(&info), info.gates, info.chunks);
    tracing::info!(
        "{gates} gates, in {chunks} chunks of 2^{}, with keys from {source}",
        info.log_chunk
    );
    source.warn();
    output.yes(&info, info.id)
}
