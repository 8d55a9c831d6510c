use anyhow::Result;
use shardproof_protocol::api::CellStatus;

use crate::output::{Outcome, Output};
use crate::service::{Service, lines};

/// List the cells and their leaders, or add cells while the service runs. A tenant sees its own.
#[derive(clap::Args)]
pub struct Args {
    /// First add cells until there are so many. It needs an operator's token. None can be removed.
    #[arg(long, value_parser = super::coordinator::cell_count())]
    count: Option<u32>,
    #[command(flatten)]
    service: Service,
}

pub fn run(Args { count, service }: Args, output: Output) -> Result<Outcome> {
    let cells = service.call(async |client| match count {
        Some(count) => Ok(client.add_cells(count).await?),
        None => Ok(client.cells().await?),
    })?;
    let line = |CellStatus { cell, leader, .. }: &CellStatus| {
        format!("cell {cell}: {}", leader.as_deref().unwrap_or("no leader"))
    };
    output.yes(&cells, lines(&cells, "", line))
}
