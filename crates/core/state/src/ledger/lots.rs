//! Which run pays for an upload's lots and early steps: the first of its job, or else one that does nothing more.
//!
//! Either has the upload's id. So if a restore makes both happen, a market sees one run, and pays once.

use shardproof_digest::Digest;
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
        let tab = self.spec(name, statement, upload).ok().filter(|_| runs)?;
        self.open_tabs.insert(upload);
        Some(tab)
    }

    /// The upload has all its slices, so the first run of its job will pay for the `tab`'s lots, if any.
    pub fn credit_lots(&mut self, tab: RunSpec) {
        let (upload, tab) = (tab.upload, Some(tab).filter(|it| it.calculated.is_some()));
        self.open_tabs.remove(&upload);
        match self.uploads.get_mut(&upload) {
            Some(open) => (open.tab, open.names_run) = (tab, true),
            None => self.pay_apart(upload, tab),
        }
    }

    /// For lots whose batch gets no run.
    pub fn pay_lots_apart(&mut self, tab: RunSpec) {
        self.open_tabs.remove(&tab.upload);
        self.pay_apart(tab.upload, Some(tab));
    }

    /// For any tab that is of no more use. Nothing happens if its lots have been credited or paid.
    pub fn drop_tab(&mut self, upload: Id) {
        if self.open_tabs.remove(&upload) {
            self.pay_apart(upload, None);
        }
    }

    /// The upload's id will never be that of a job's run. It has one receipt, so that waits for its tab.
    pub(super) fn pay_apart(&mut self, upload: Id, tab: Option<RunSpec>) {
        self.drop_early(upload);
        if !self.open_tabs.contains(&upload) {
            let in_vain = tab.as_ref().map(|it| Event::LotsSettled(it.job.tenant.clone(), None));
            self.events.extend(in_vain.into_iter().chain([Event::PaidApart(upload, tab)]));
        }
    }
}
