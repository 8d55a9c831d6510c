//! Evidence holds a chunk's slices, and nobody sends a witness again once its statement is proved.
//! So when a trial is put off until after the run has gone on, its slices get a *spare* copy at once.

use shardproof_protocol::Id;
use shardproof_prover::InputKind;

use super::{Proving, runs::Live, tasks::Work};

impl Proving {
    /// Each chunk is copied once, so junk can at most double what a run stores.
    pub(super) fn make_spares(&mut self, run: Id, chunks: impl IntoIterator<Item = u32>) {
        let Some(Live { places, spares, .. }) = self.runs.get_mut(&run) else { return };
        let slices = |chunk| places.sources(chunk, &[InputKind::Slice]);
        let new = Vec::from_iter(chunks.into_iter().filter(|&it| spares.insert(it)).map(slices));
        if !new.is_empty() {
            self.spawn(run, Work::MakeSpares(new));
        }
    }
}
