use anyhow::Result;
use serde_json::json;
use shardproof::output::{Outcome, Output};
use shardproof_lab::fleet_simulator::{Scenario, Settings, Table, Tactic, search};

/// Run the scheduler in virtual time against a modelled fleet, with real step times.
#[derive(clap::Args)]
pub struct Args {
    /// [default: all]
    #[arg(long, value_delimiter = ',')]
    scenario: Vec<Scenario>,
    /// Instead search, with so many runs, for the worst that attackers can do without a lie.
    #[arg(long, value_name = "RUNS", conflicts_with = "scenario")]
    search: Option<usize>,
    /// Begin the search with this tactic, as JSON. With --search 1 it alone is run.
    #[arg(long, requires = "search", value_parser = |json: &str| serde_json::from_str::<Tactic>(json))]
    tactic: Option<Tactic>,
    #[command(flatten)]
    settings: Settings,
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    let Args { mut scenario, settings, .. } = args;
    if let Some(runs) = args.search {
        let worst = search(runs, args.tactic, &settings);
        return output.yes(json!(worst), worst.to_string());
    }
    if scenario.is_empty() {
        scenario = clap::ValueEnum::value_variants().to_vec();
    }
    let table = Table::of(&scenario, &settings);
    output.yes(json!(table), table.to_string())
}
