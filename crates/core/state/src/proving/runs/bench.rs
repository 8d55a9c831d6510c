//! Whom runs avoid while a trial waits for a [damaged key](super::super::damaged_keys).

use shardproof_accountable::Run;
use shardproof_digest::Digest;
use shardproof_protocol::Address;

use super::Runs;
use crate::proving::context::Context;

impl Runs {
    /// Only its trial could tell whether a suspect is honest. Until then it may work for other cuts,
    /// where a lie would convict it. In this one a lie would cost a run, so it is the last resort.
    pub fn bench(&mut self, cut: Digest, suspect: Option<Address>, barred: &[Address]) {
        if suspect.is_some_and(|worker| self.benched.entry(cut).or_default().insert(worker)) {
            self.news.extend(self.live.keys());
        }
        barred.iter().for_each(|&worker| self.with_runs_of(cut, |run| run.suspend(worker)));
    }

    /// Once no trial waits for a cut's keys, each of its suspects has been convicted or cleared.
    pub fn release_suspects(&mut self, cx: &Context) {
        let is_mended = |cut: &Digest| !cx.lacks_a_key_of(*cut);
        for (cut, all) in Vec::from_iter(self.benched.extract_if(.., |cut, _| is_mended(cut))) {
            self.with_runs_of(cut, |run| all.iter().for_each(|&worker| run.reinstate(worker)));
        }
    }

    fn with_runs_of(&mut self, cut: Digest, call: impl Fn(&mut Run)) {
        for (&id, live) in self.live.iter_mut().filter(|(_, it)| it.places.spec.cut == cut) {
            call(&mut live.run);
            self.news.push(id);
        }
    }
}
