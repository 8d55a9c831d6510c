//! Which cell's welcome a worker is waiting for.

use prost::Message;
use tonic::metadata::{MetadataMap, MetadataValue};

use super::pb::{self, from_worker::Kind};
use crate::Address;

const HEADER: &str = "shardproof-seek-bin";

impl pb::Seek {
    /// The cell that should welcome the worker, given the epoch of each cell that is led here.
    pub fn choose(&self, worker: Address, epochs: &[Option<u64>]) -> Option<u32> {
        // An address is a hash already.
        let (count, drawn) = (epochs.len() as u32, u32::from_le_bytes(worker.0.as_chunks().0[4]));
        let home = self.home.unwrap_or(drawn).checked_rem(count)?;
        let others =
            (0..count).map(|step| (drawn % count + step) % count).filter(|_| self.anywhere);
        self.next.into_iter().chain([home]).chain(others).find(|&cell| {
            let epoch = epochs.get(cell as usize).copied().flatten();
            epoch.is_some() && (cell != home || epoch != self.serving)
        })
    }

    /// Adds it to the call that opens a session.
    pub fn add_to(&self, headers: &mut MetadataMap) {
        headers.insert_bin(HEADER, MetadataValue::from_bytes(&self.encode_to_vec()));
    }

    /// That of a worker with no home, unless the headers have one that can be read.
    pub fn from_headers(headers: &MetadataMap) -> Self {
        let read = || Self::decode(headers.get_bin(HEADER)?.to_bytes().ok()?).ok();
        read().unwrap_or_default()
    }
}

impl From<pb::Seek> for pb::FromWorker {
    fn from(seek: pb::Seek) -> Self {
        Self { kind: Some(Kind::Seek(seek)) }
    }
}

impl pb::FromWorker {
    /// `None` for any other message.
    pub fn as_seek(&self) -> Option<pb::Seek> {
        if let Some(Kind::Seek(seek)) = self.kind { Some(seek) } else { None }
    }
}
