use anyhow::Result;
use serde_json::json;
use shardproof::output::{Outcome, Output};
use shardproof_lab::bench::Scenario;
use shardproof_lab::simulator::{Figures, Settings, time};

/// Time large jobs in the simulator, with modelled step times, links and stores.
#[derive(clap::Args)]
pub struct Args {
    /// [default: all that the model can play]
    #[arg(long, value_delimiter = ',')]
    scenario: Vec<Scenario>,
    #[command(flatten)]
    settings: Settings,
}

pub fn run(Args { mut scenario, settings }: Args, output: Output) -> Result<Outcome> {
    if scenario.is_empty() {
        scenario = settings.scenarios();
    }
    let rows = std::thread::scope(|scope| {
        let run = |&it| {
            scope.spawn({
                let settings = &settings;
                move || time(it, settings).map(|figures| (it, figures))
            })
        };
        let threads: Vec<_> = scenario.iter().map(run).collect();
        threads
            .into_iter()
            .map(|it| it.join().expect("it catches its panics"))
            .collect::<Result<Vec<_>>>()
    })?;
    let line = |(
        scenario,
        Figures { clean_latency_s, each_job_s, attempts, work, leader_core_ms, barriers, .. },
    ): &(_, _)| {
        format!(
            "{scenario:?}: T {clean_latency_s} s, jobs {each_job_s:?}, attempts {attempts:?}, work {work:.2}, leader {leader_core_ms} ms a job\n  {barriers:?}"
        )
    };
    let json =
        rows.iter().map(|(scenario, figures)| json!({ "scenario": scenario, "figures": figures }));
    output.yes(
        json.collect::<serde_json::Value>(),
        rows.iter().map(line).collect::<Vec<_>>().join("\n"),
    )
}
