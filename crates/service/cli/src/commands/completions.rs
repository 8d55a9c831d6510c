use anyhow::Result;
use clap::CommandFactory;
use clap_complete::Shell;

use super::Command;
use crate::Cli;
use crate::output::{Outcome, Output};

/// Print a shell's completions. For bash: `source <(shardproof completions bash)`.
#[derive(clap::Args)]
pub struct Args {
    shell: Shell,
}

pub fn run(Args { shell }: Args, output: Output) -> Result<Outcome> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Cli::<Command>::command(), "shardproof", &mut script);
    output.raw(&script)
}
