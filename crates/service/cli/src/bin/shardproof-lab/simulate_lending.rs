use anyhow::Result;
use serde_json::json;
use shardproof::output::{Outcome, Output};
use shardproof_lab::simulator::{Phase, Swing, swing};

/// Move a load from one cell to another in the simulator, and show how the workers follow it.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    settings: Swing,
}

pub fn run(Args { settings }: Args, output: Output) -> Result<Outcome> {
    let phases = swing(&settings)?;
    let line = |Phase { busy, followed_s, latencies_s, moves, workers }: &Phase| {
        let followed =
            followed_s.map_or("never followed".into(), |it| format!("followed in {it} s"));
        let workers = Vec::from_iter(workers.iter().step_by(5));
        format!(
            "busy {busy:.2}, {followed}, {moves} moves, median and slowest job {latencies_s:?}\n  workers every 5 s: {workers:?}"
        )
    };
    output.yes(json!(phases), phases.each_ref().map(line).join("\n"))
}
