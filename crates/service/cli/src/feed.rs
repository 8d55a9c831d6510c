//! What the commands that read a feed share. Each cell has its own, and they read them all.

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use shardproof_client::{Client, Error};

use crate::output::Outcome;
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
        let cells = cells(client, self.cell).await?;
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

/// The cell that is named, or else all, each with its client.
pub async fn cells(client: &Client, named: Option<u32>) -> Result<Vec<(u32, Client)>, Error> {
    match named {
        Some(cell) => Ok(vec![(cell, client.in_cell(cell))]),
        None => client.feeds().await,
    }
}

/// Shows the entries of each cell that can be read, so that an outage hides no other cell's. It
/// then fails if any cannot.
pub async fn show_cells<T>(
    reads: impl Iterator<Item = (u32, impl Future<Output = Result<Vec<T>, Error>>)>,
    show: impl FnOnce(&[T]) -> Result<Outcome>,
) -> Result<Outcome> {
    let (cells, reads): (Vec<_>, Vec<_>) = reads.unzip();
    let (mut entries, mut away, mut cause) = (Vec::new(), Vec::new(), None);
    for (cell, read) in cells.iter().zip(join_all(reads).await) {
        match read {
            Ok(own) => entries.extend(own),
            Err(error) => {
                away.push(cell);
                cause.get_or_insert(error);
            }
        }
    }
    match cause {
        None => show(&entries),
        Some(error) if away.len() == cells.len() => Err(error.into()),
        Some(error) => {
            show(&entries)?;
            Err(error).context(format!("this list lacks the cells {away:?}"))
        }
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
