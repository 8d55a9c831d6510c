//! Lies about the key's columns, which no commitment binds outside the first group.
//!
//! A range has the same values of those columns in every group. So its tables are sorted by what they
//! say of them, and one table that is shown to be true clears all that agree with it.

use alloc::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    vec::Vec,
};

use super::{Assignment, Computation, computation::Passed};
use crate::Address;

/// Chunks of one range, in one attempt, whose tables have the same values of the key's columns.
pub struct Agreement {
    tables: Passed,
    chunks: Vec<u32>,
}

impl Agreement {
    pub(super) fn all(assignment: &Assignment, attempt: &[Passed]) -> Vec<Self> {
        let (array, mut all) = (assignment.array(), Vec::new());
        let tables = attempt.iter().find(|it| it.combiner.query().shows_the_key());
        let Some(tables) = tables.filter(|_| array.stacking().groups() > 1) else { return all };
        for range in 0..array.ranges() {
            let mut sorted = BTreeMap::<Vec<_>, Vec<u32>>::new();
            for chunk in (range..array.chunks()).step_by(array.ranges() as usize) {
                let answer = tables.decode(chunk as usize, tables.entry[chunk as usize].answer());
                sorted.entry(answer.key_columns(array.layout())).or_default().push(chunk);
            }
            all.extend(sorted.into_values().map(|chunks| Self { tables: tables.clone(), chunks }));
        }
        all
    }

    /// The first signer who is not `uncleared`, and the replay of its table, unless that is known to be
    /// true. If the replay convicts, or lacks its inputs, add the signer to those and ask again.
    ///
    /// The first group's table is bound by its opening, so its inquiry must have been held.
    pub fn replay(
        &self,
        assignment: &Arc<Assignment>,
        uncleared: &BTreeSet<Address>,
    ) -> Option<(Address, Computation)> {
        let mut tables = self.chunks.iter().map(|&it| (it, &self.tables.entry[it as usize]));
        if tables.clone().any(|(_, table)| table.computed.is_some()) {
            return None;
        }
        let (chunk, reply) = tables.find_map(|(chunk, table)| {
            Some((chunk, table.reply.as_ref().filter(|it| !uncleared.contains(&it.worker()))?))
        })?;
        let request = assignment.request(chunk, self.tables.combiner.query());
        (request.place.group() > 0).then(|| {
            (reply.worker(), Computation::settle(assignment.clone(), request, vec![reply.into()]))
        })
    }
}
