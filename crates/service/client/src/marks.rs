//! The latest mark of each cell that a client calls. A cell ignores the marks of the others.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use shardproof_system::LatestMark;

pub(crate) struct Marks {
    /// For calls that name no cell. The others' files lie beside it.
    file: Option<PathBuf>,
    cells: Mutex<BTreeMap<u32, Arc<LatestMark>>>,
}

impl Marks {
    pub fn new(file: Option<PathBuf>) -> Self {
        Self { file, cells: Mutex::default() }
    }

    pub fn of_cell(&self, cell: u32) -> Arc<LatestMark> {
        let open = |&cell: &u32| {
            let extension = if cell == 0 { String::new() } else { format!("cell-{cell}") };
            LatestMark::open(self.file.as_ref().map(|it| it.with_added_extension(extension))).into()
        };
        let mut cells = self.cells.lock().expect("no holder panics");
        cells.entry(cell).or_insert_with_key(open).clone()
    }
}
