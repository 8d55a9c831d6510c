//! What the commands that read a feed share. Each cell has its own, and they read them all.

use anyhow::{Result, ensure};
use shardproof_client::{Client, Error};

use crate::service::Service;

/// The arguments of a command that reads a feed.
#[derive(clap::Args)]
pub struct Feed {
    #[command(flatten)]
    pub part: Part,
    // It exports a whole feed as a table; there is no gain to measure. Off, since people read the
    // default. Turn it on for a spreadsheet or a market's books. See journal/bugs/export-cut-off.md.
    /// Print CSV.
    #[arg(long, conflicts_with = "json")]
    pub csv: bool,
    #[command(flatten)]
    pub service: Service,
}

/// Which entries are wanted.
#[derive(clap::Args)]
pub struct Part {
    /// The first number wanted. To resume, give one more than the last seen, for each cell in turn.
    #[arg(long, value_name = "N,...", value_delimiter = ',', default_value = "0")]
    from: Vec<u64>,
    /// Read only this cell's feed [default: every cell's].
    #[arg(long, value_name = "N")]
    cell: Option<u32>,
}

/// One cell's feed.
pub struct Source {
    pub cell: u32,
    pub client: Client,
    pub from: u64,
}

impl Part {
    /// In the order of the cells.
    pub async fn sources(&self, client: &Client) -> Result<Vec<Source>> {
        let cells = match self.cell {
            Some(cell) => vec![(cell, client.in_cell(cell))],
            None => client.feeds().await?,
        };
        let from = if self.from == [0] { vec![0; cells.len()] } else { self.from.clone() };
        ensure!(
            from.len() == cells.len(),
            "each cell numbers its own entries, so --from needs one number for each cell that is \
             read: {} in all. Give 0 for a cell of which you have read nothing",
            cells.len()
        );
        let source = |((cell, client), from)| Source { cell, client, from };
        Ok(cells.into_iter().zip(from).map(source).collect())
    }
}

/// One table of the exports of all sources, with one heading.
pub async fn export<T: AsRef<[u8]>>(
    sources: &[Source],
    read: impl AsyncFn(&Source) -> Result<T, Error>,
) -> Result<Vec<u8>, Error> {
    let mut table = Vec::new();
    for source in sources {
        let export = read(source).await?;
        let lines = export.as_ref().split_inclusive(|&byte| byte == b'\n');
        lines.skip((!table.is_empty()).into()).for_each(|line| table.extend_from_slice(line));
    }
    Ok(table)
}

/// An entry's number, for people.
pub fn numbered(cell: u32, number: u64) -> String {
    match cell {
        0 => number.to_string(),
        _ => format!("{number} of cell {cell}"),
    }
}
