//! Which run pays for an upload's lots: the first of its job, or else one that does nothing more.
//!
//! Either has the upload's id. So if a restore makes both happen, a market sees one run, and pays once.

use shardproof_circuit::Digest;
use shardproof_protocol::{Id, JobName};

use super::{Event, Ledger};
use crate::{records::UploadRecord, spec::RunSpec};

impl Ledger {
    /// The upload will be calculated from these `inputs`. Returns what its lots are to be credited
    /// with, or `None` if it would get no run now, and is not worth the fleet's time.
    pub fn open_tab(&mut self, upload: Id, inputs: Digest) -> Option<RunSpec> {
        let open = self.uploads.get_mut(&upload)?;
        (open.inputs, open.names_run) = (Some(inputs), false);
        let UploadRecord { tenant, batch, statement, .. } = open.record.clone();
        let job = self.tenants.get(&tenant).and_then(|it| it.jobs.get(&batch));
        let may_repeat = job.is_some_and(|job| job.states(statement) && job.has_witness());
        let runs = !may_repeat && self.runs_at_once(&tenant, batch, statement);
        let name = JobName { tenant, batch, run: upload };
        self.spec(name, statement, upload).ok().filter(|_| runs)
    }

    /// The upload has all its slices, so the first run of its job will pay for the `tab`'s lots, if any.
    pub fn credit_lots(&mut self, tab: RunSpec) {
        let (upload, tab) = (tab.upload, Some(tab).filter(|it| it.calculated.is_some()));
        match self.uploads.get_mut(&upload) {
            Some(open) => (open.tab, open.names_run) = (tab, true),
            None => tab.into_iter().for_each(|tab| self.pay_lots_apart(tab)),
        }
    }

    /// For lots whose batch gets no run.
    pub fn pay_lots_apart(&mut self, tab: RunSpec) {
        self.drop_early(tab.upload);
        self.events.push_back(Event::LotsSettled(tab.job.tenant.clone(), None));
        self.events.push_back(Event::LotsApart(tab));
    }
}
