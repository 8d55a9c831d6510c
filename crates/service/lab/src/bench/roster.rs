//! The tenants that this machine plays, each with its circuit registered.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use shardproof_client::ClientConfig;
use shardproof_local::tenants::tenant_names;

use super::options::Options;
use super::sender::{Sender, Way};
use crate::workload::Workload;

const REGISTERING_AT_ONCE: usize = 4;

pub struct Roster {
    /// For each circuit, a tenant that faults leave alone. The first sends the clean jobs.
    pub spared: Vec<Arc<Sender>>,
    /// Those who send the timed jobs, by number.
    pub timed: BTreeMap<usize, Arc<Sender>>,
}

impl Roster {
    pub async fn register(
        options: &Options,
        workloads: &[Workload],
        way: Way<'_>,
        config: impl Fn(&str) -> Result<ClientConfig>,
    ) -> Result<Self> {
        let count = options.tenants();
        let (names, circuit) = (tenant_names(count), |name: usize| name % count % workloads.len());
        let register = async |at: usize| {
            let (name, workload) = (&names[at], &workloads[circuit(at)]);
            let sender =
                Sender::register(name, config(name)?, way, workload, options.registration());
            anyhow::Ok(Arc::new(sender.await?))
        };
        let ours = || (0..count).filter(|&tenant| options.plays(tenant));
        let first_users: BTreeMap<_, _> = ours().rev().map(|it| (circuit(it), it)).collect();
        let spared = stream::iter(first_users.into_values())
            .map(async |it| anyhow::Ok((it, register(it).await?)));
        let spared: BTreeMap<_, _> = spared.buffered(REGISTERING_AT_ONCE).try_collect().await?;
        let timed = stream::iter(ours()).map(async |tenant| {
            let name = tenant + if options.has_faults() { count } else { 0 };
            match spared.get(&name) {
                Some(sender) => anyhow::Ok((tenant, sender.clone())),
                None => Ok((tenant, register(name).await?)),
            }
        });
        // A tape's tenants fetch no shards, and those who register together share one check of the keys.
        let at_once = if matches!(way, Way::Tape(..)) { count } else { REGISTERING_AT_ONCE };
        let timed = timed.buffered(at_once).try_collect().await?;
        Ok(Self { spared: spared.into_values().collect(), timed })
    }
}
