use anyhow::Result;
use shardproof_protocol::api::{Capacity, Confidence, TenantDemand};

use crate::output::{Outcome, Output};
use crate::service::{Service, lines};

/// Show how many cores a service wants and has. Needs an operator's or a market's token.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    service: Service,
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    let capacity = args.service.call(async |client| Ok(client.capacity().await?))?;
    let Capacity { wanted_cores, present_cores, confidence, tenants, .. } = &capacity;
    let doubt = if *confidence == Confidence::Settled { "" } else { " (still learning the load)" };
    let line = |TenantDemand { tenant, wanted_cores, queued_core_seconds, limited, .. }: &_| {
        let limit = if *limited { ", at its limit" } else { "" };
        format!(
            "{tenant}: {wanted_cores:.1} cores{limit}, {queued_core_seconds:.0} core-seconds queued"
        )
    };
    let tenants = lines(tenants, "no tenant has had a job", line);
    output.yes(
        &capacity,
        format!("cores: {wanted_cores} wanted{doubt}, {present_cores} present\n{tenants}"),
    )
}
