//! All that a metadata store holds at one moment, sealed as it is there.

use prost::Message;

use super::audit::Audit;
use super::head::Head;
use super::{MAX_COMMIT_BYTES, Pairs, Sealed, WorthOf};
use crate::{Error, STORE_WRITES, Term, Write};

/// The records of a backup.
#[derive(Clone, PartialEq, Message)]
pub struct Snapshot {
    #[prost(btree_map = "string, bytes", tag = "1")]
    pub(super) records: Pairs,
}

impl Sealed {
    /// Commits go on meanwhile.
    pub async fn snapshot(&self) -> Result<Snapshot, Error> {
        Ok(Snapshot { records: self.term.scan("").await?.into_iter().collect() })
    }
}

impl Snapshot {
    /// It needs no checksum: each record has one, and the head's inventory shows what is missing.
    pub fn to_bytes(&self) -> Vec<u8> {
        self.encode_to_vec()
    }

    /// `None` unless the bytes are a whole snapshot.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        Self::decode(bytes).ok().filter(|snapshot| !snapshot.records.is_empty())
    }

    /// Its records as a leader would read them. One that is lost has an empty value.
    pub fn values(&self, worth: WorthOf) -> Result<Vec<(String, Vec<u8>)>, Error> {
        let (deployment, head) = Head::find(&self.records)?.unwrap_or_default();
        let audit = Audit::of(&self.records, deployment, &head.inventory, worth);
        Ok(audit.into_records().into_iter().collect())
    }

    /// Fills an empty metadata store, or one that an interrupted call has partly filled.
    pub async fn import(&self, term: &dyn Term) -> Result<(), Error> {
        Head::find(&self.records)?;
        if term.scan("").await?.iter().any(|(key, value)| self.records.get(key) != Some(value)) {
            let why = "the metadata store is not empty; a backup is restored only into a new one";
            return Err(Error::Refused(why.into()));
        }
        let (mut writes, mut bytes) = (Vec::new(), 0);
        for (key, value) in self.records.clone() {
            if writes.len() == STORE_WRITES || bytes > MAX_COMMIT_BYTES {
                term.commit(std::mem::take(&mut writes)).await?;
                bytes = 0;
            }
            bytes += key.len() + value.len();
            writes.push(Write::Put(key, value));
        }
        term.commit(writes).await
    }
}
