use std::path::PathBuf;

use anyhow::Result;
use shardproof::commands::coordinator;
use shardproof::output::{Outcome, Output};
use shardproof_lab::fuse;

/// For crash tests: a coordinator that kills itself at a chosen durable write.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    coordinator: Box<coordinator::Args>,
    /// A file with the number of moments, one before and one after each write, that it survives.
    #[arg(long)]
    fuse: PathBuf,
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    coordinator::run_wrapped(
        *args.coordinator,
        output,
        Box::new(|metadata, blobs| fuse::attach(args.fuse, metadata, blobs)),
    )
}
