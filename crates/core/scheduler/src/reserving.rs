//! Tenants with a reserved share go before the [line](crate::queue), for as much work as that share.
//!
//! Shares are paid from the *supply*: all that the fleet has really computed, and all the time that
//! it has stood idle. So however slow the fleet is, what is not reserved is left for the line.
//! A job that its tenant's share covers gets a *reserved turn*, which is the moment at which it is
//! due. Any other stays in the line until it is covered or served.
//!
//! Jobs come in bursts, so a tenant may use its share ahead of time. All such advances together are
//! limited too, or they would shut the line out for minutes.

use alloc::{
    collections::{BTreeMap, BTreeSet},
    string::String,
};

use crate::{
    Scheduler, Time,
    tenant::{LINE, Service, Turn},
    tuning::{RUSH, RUSH_SHARE, SHARE_PERIOD},
};

#[derive(Default)]
pub struct Reserve {
    /// In the time of the usual worker.
    pub supply: Time,
    /// As a claim's `paid_at`, for all tenants together.
    paid_at: Time,
    /// The tenants who have a share and a run in the line, by their claims' `paid_at`.
    claims: BTreeSet<(Time, usize)>,
}

impl Reserve {
    pub fn has_claims(&self) -> bool {
        !self.claims.is_empty()
    }
}

impl Scheduler {
    /// Tenants who are not named are patient from now on. Turns that were reserved stay so.
    pub fn promise(&mut self, services: &BTreeMap<String, Service>) {
        services.keys().for_each(|name| _ = self.queue.number(name));
        for tenant in 0..self.queue.tenants.len() {
            let own = &mut self.queue.tenants[tenant];
            let service = services.get(&own.name).copied().unwrap_or_default();
            self.reserve.claims.remove(&(own.claim.paid_at, tenant));
            // What it owes is paid off at its new share.
            let owed = own.claim.paid_at.saturating_sub(self.reserve.supply) as f64;
            if service.share > 0.0 && service.share != own.claim.service.share {
                let owed = owed * own.claim.service.share / service.share;
                own.claim.paid_at = self.reserve.supply.saturating_add(owed as Time);
            }
            own.claim.service = service;
            self.file_claim(tenant);
        }
    }

    /// To be called when the tenant's runs in the line have changed.
    pub(crate) fn file_claim(&mut self, tenant: usize) {
        let own = &self.queue.tenants[tenant];
        match own.claim.service.share > 0.0 && !own.runs[0].is_empty() {
            true => self.reserve.claims.insert((own.claim.paid_at, tenant)),
            false => self.reserve.claims.remove(&(own.claim.paid_at, tenant)),
        };
    }

    /// Gives a reserved turn to each run that its tenant's share covers.
    pub(crate) fn reserve_turns(&mut self) {
        let (supply, speed) = (self.reserve.supply, self.fleet.fleet_stats.whole().speed);
        let by = |period: Time| supply + (period as f64 * speed) as Time;
        while let Some(&(paid_at, tenant)) = self.reserve.claims.first()
            && (paid_at <= supply
                || paid_at <= by(SHARE_PERIOD) && self.reserve.paid_at <= by(RUSH))
        {
            self.reserve.claims.pop_first();
            let &(_, id) = self.queue.tenants[tenant].runs[0].first().expect("it has a claim");
            let run = &self.runs[&id];
            let (work, Turn { start, end }) = (run.left(self.usual_times(run)), run.turn);
            let whole = run.homes.len() as Time * self.usual_times(run).sum::<Time>();
            let unused = work as f64 / whole as f64;
            let claim = &mut self.queue.tenants[tenant].claim;
            // A tenant that has used its share ahead of time goes behind those who have not.
            let ahead = (paid_at.saturating_sub(supply) as f64 / speed.max(1e-3)) as Time;
            let due = self.now + ahead + claim.service.target.unwrap_or(SHARE_PERIOD);
            claim.due = due.max(claim.due + 1).min(LINE - 1);
            claim.paid_at =
                paid_at.max(supply).saturating_add((work as f64 / claim.service.share) as Time);
            self.reserve.paid_at =
                self.reserve.paid_at.max(supply) + (work as f64 / RUSH_SHARE) as Time;
            let turn = Turn { start: claim.due, end: claim.due };
            // What it has not used of its place in the line goes to its tenant's next job.
            self.shift_turns(id, -(((end - start) as f64 * unused) as i64));
            self.strike(id);
            self.runs[&id].turn = turn;
            self.deal_turns(id);
        }
    }
}
