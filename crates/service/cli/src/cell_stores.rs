//! How the commands that open the stores themselves find every cell.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use shardproof_coordinator::backup;
use shardproof_coordinator::cells::{Site, StoreSite, seen_marks_file};
use shardproof_protocol::{Id, api::MAX_CELLS};
use shardproof_store::{Blobs, CELLS, HighWaterMark, StoreConfig};

/// The stores of a whole service.
pub struct CellStores {
    site: StoreSite,
    /// It may have cells that the stores have lost.
    backup: Option<PathBuf>,
}

/// Those of one cell.
pub struct Cell {
    pub number: u32,
    pub stores: StoreConfig,
    /// What a coordinator on this machine remembers of them.
    pub seen: HighWaterMark,
    /// Its part of the backup, if that has one.
    pub backup: Option<Blobs>,
}

/// Where a backup has this cell.
pub fn folder_of(backup: &Path, cell: u32) -> PathBuf {
    if cell == 0 { backup.into() } else { backup.join(CELLS).join(cell.to_string()) }
}

/// The name of a cell's blob in the bucket, and in a backup.
pub fn full_name(cell: u32, blob: &str) -> String {
    folder_of(Path::new(""), cell).join(blob).display().to_string()
}

impl CellStores {
    /// `stores` and `seen_marks` are those of cell 0.
    pub fn new(stores: StoreConfig, seen_marks: PathBuf, backup: Option<PathBuf>) -> Self {
        Self { site: StoreSite { stores, seen_marks, wanted: 1 }, backup }
    }

    pub fn first(&self) -> Result<Cell> {
        self.open(0, &self.site.seen_marks)
    }

    /// Fails if the backup is none, or is another service's. Stores that are empty cannot tell that
    /// themselves. `cell` is the first that is to be restored.
    pub async fn check_backup(&self, cell: u32, is_rehearsal: bool) -> Result<()> {
        let Cell { stores, seen, backup: Some(from), .. } = self.first()? else { return Ok(()) };
        let theirs = match backup::owner(&from).await {
            Err(_) if cell > 0 && self.backup_of(cell)?.is_some() => None,
            owner => owner?,
        };
        let Some(theirs) = theirs else { return Ok(()) };
        // Another cell must be restorable while cell 0's stores are away.
        if let Ok(Some(ours)) = self.site.owner(0).await {
            // The restore of cell 0 compares them itself.
            ensure!(
                ours == theirs || cell == 0,
                "the backup is of deployment {theirs}, but the service at {} is {ours}; give the \
                 whole folder of one of its own backups",
                stores.bucket_address()
            );
        } else if let Some(ours) = seen.other_than(theirs).filter(|_| !is_rehearsal) {
            bail!(
                "the backup is of deployment {theirs}, but the coordinator here has served {ours}; \
                 give one of its own backups. If this machine is to serve the backup's \
                 deployment instead, move {} away",
                self.site.seen_marks.display()
            );
        }
        Ok(())
    }

    pub fn has_backup(&self) -> bool {
        self.backup.is_some()
    }

    /// The cells that cell 0 has `listed`, and any further ones. Its records may be older than those.
    pub async fn others(&self, listed: &[Id]) -> Result<Vec<Cell>> {
        let mut cells = Vec::new();
        for number in 1..MAX_CELLS {
            let id = match listed.get(cells.len()) {
                Some(&id) => Some(id),
                None => self.find(number).await?,
            };
            let Some(id) = id else { break };
            cells.push(self.open(number, &seen_marks_file(&self.site.seen_marks, id))?);
        }
        Ok(cells)
    }

    /// The same for a restore, where a cell with stores of its own may have outlasted those before it.
    /// Those get the zero id.
    pub async fn survivors(&self, mut listed: Vec<Id>) -> Result<Vec<Cell>> {
        let unlisted = listed.len() as u32 + 1..MAX_CELLS;
        let mut found = try_join_all(unlisted.map(|number| self.find(number))).await?;
        while found.pop_if(|id| id.is_none()).is_some() {}
        listed.extend(found.into_iter().map(Option::unwrap_or_default));
        self.others(&listed).await
    }

    /// This cell alone, without asking cell 0.
    pub async fn only(&self, number: u32) -> Result<Cell> {
        if number == 0 {
            return self.first();
        }
        let id = self.find(number).await?.with_context(|| {
            format!("neither the bucket nor a backup has a cell {number}; if it is lost, leave out --cell")
        })?;
        self.open(number, &seen_marks_file(&self.site.seen_marks, id))
    }

    async fn find(&self, number: u32) -> Result<Option<Id>> {
        let owner = async {
            anyhow::Ok(match (self.site.owner(number).await?, self.backup_of(number)?) {
                (None, Some(from)) => Some(backup::owner(&from).await?.unwrap_or_default()),
                (owner, _) => owner,
            })
        };
        let owner = owner.await.with_context(|| format!("cannot look for cell {number}"))?;
        Ok(owner.map(|it| Id(it.0)))
    }

    fn open(&self, number: u32, seen_marks: &Path) -> Result<Cell> {
        let stores = self.site.stores.of_cell(number)?;
        let seen = HighWaterMark::load(seen_marks, &stores.bucket_address());
        Ok(Cell { number, stores, seen, backup: self.backup_of(number)? })
    }

    fn backup_of(&self, number: u32) -> Result<Option<Blobs>> {
        let folder = self.backup.as_ref().map(|it| folder_of(it, number)).filter(|it| it.is_dir());
        Ok(folder.map(Blobs::in_folder).transpose()?)
    }
}
