use anyhow::Result;
use shardproof_protocol::api::{Usage, UsageQuery};

use crate::output::{Outcome, Output};
use crate::service::Service;

/// Show the batches, gates and workers' time that a tenant has used. An operator sees each tenant's.
///
/// A run counts once it has its receipt, on the day when it began, in UTC.
#[derive(clap::Args)]
pub struct Args {
    /// The first day, as 2027-01-31 [default: the first of all].
    #[arg(long, value_name = "DAY")]
    from: Option<String>,
    /// The first day that is left out.
    #[arg(long, value_name = "DAY")]
    until: Option<String>,
    /// With an operator's token, only this tenant.
    #[arg(long, value_name = "NAME")]
    tenant: Option<String>,
    // It changes only the form, and is no trade-off. See journal/usage.md.
    /// Print CSV.
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    #[command(flatten)]
    service: Service,
}

pub fn run(Args { from, until, tenant, csv, service }: Args, output: Output) -> Result<Outcome> {
    let query = UsageQuery { from, until, tenant };
    service.call(async |client| {
        if csv {
            return output.raw(&client.usage_csv(&query).await?);
        }
        let all = client.usage(&query).await?;
        output.yes(&all, table(&all))
    })
}

fn table(all: &[Usage]) -> String {
    let width = all.iter().map(|it| it.tenant.len()).fold(6, usize::max);
    let row = |name: &str, cells: [String; 5]| {
        cells.iter().fold(format!("{name:width$}"), |line, cell| format!("{line} {cell:>16}"))
    };
    let heads = ["batches", "spans", "unproved runs", "gates", "workers' core-s"];
    let rows = all.iter().map(|it| {
        let [a, b, c, d] =
            [it.batches, it.spans, it.unproved_runs, it.gates].map(|n| n.to_string());
        row(&it.tenant, [a, b, c, d, format!("{:.3}", it.worker_us as f64 / 1e6)])
    });
    Vec::from_iter([row("tenant", heads.map(String::from))].into_iter().chain(rows)).join("\n")
}
