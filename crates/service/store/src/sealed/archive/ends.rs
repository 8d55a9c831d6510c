//! Where the archive's folders end, so that a record which continues one need not be searched for.
//!
//! A final record must not replace another history's. Those were written before this term, so one
//! listing of each folder's end shows them all. See journal/archive-without-pages.md.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use super::names;
use super::names::{folder_of, record_of};
use crate::{Blobs, Error};

/// For each folder that a term has listed, a name after which it has no record.
#[derive(Default)]
pub(super) struct Ends(Mutex<BTreeMap<String, String>>);

impl Ends {
    /// Lists this record's folder from here on, unless its end is known.
    pub(super) async fn find(&self, blobs: &Blobs, record: &str) -> Result<(), Error> {
        let folder = folder_of(record);
        if self.all().contains_key(folder) {
            return Ok(());
        }
        let ([first, second], [after_first, after_second]) = (names(folder), names(record));
        let (first, second) = futures::try_join!(
            blobs.list_after(&first, &after_first),
            blobs.list_after(&second, &after_second)
        )?;
        let end = first.iter().chain(&second).map(|it| record_of(it)).fold(record, Ord::max);
        self.all().entry(folder.into()).or_insert(end.into());
        Ok(())
    }

    /// Comes before the record is written. Returns whether the archive certainly lacks it.
    pub(super) fn extend(&self, record: &str) -> bool {
        let mut all = self.all();
        let end = all.get_mut(folder_of(record)).filter(|end| end.as_str() < record);
        end.map(|end| *end = record.into()).is_some()
    }

    fn all(&self) -> MutexGuard<'_, BTreeMap<String, String>> {
        self.0.lock().expect("no holder panics")
    }
}

#[tokio::test]
async fn only_a_record_beyond_both_copies_of_every_other_is_lacked_and_only_once() {
    for copy in 0..2 {
        let (blobs, ends) = (Blobs::in_memory(), Ends::default());
        blobs.put(&names("job/alice/5")[copy], "".into()).await.unwrap();
        assert!(!ends.extend("job/alice/6"), "nothing is listed yet");
        for first in ["job/alice/3", "job/bob/3"] {
            ends.find(&blobs, first).await.unwrap();
        }
        let lacked =
            |tenant| [2, 3, 5, 7, 6, 7].map(|it| ends.extend(&format!("job/{tenant}/{it}")));
        assert_eq!(lacked("alice"), [false, false, false, true, false, false]);
        assert_eq!(lacked("bob"), [false, false, true, true, false, false]);
    }
}
