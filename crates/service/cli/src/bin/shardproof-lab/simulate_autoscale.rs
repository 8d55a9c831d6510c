use anyhow::Result;
use shardproof::output::{Outcome, Output};
use shardproof_lab::simulator::{Bill, Tide, follow};

/// Follow a changing load with the autoscaler, in the simulator's model, and print the bill.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    tide: Tide,
}

pub fn run(Args { tide }: Args, output: Output) -> Result<Outcome> {
    let bill = follow(&tide)?;
    let Bill { billed_core_s, used, jobs, job_s, machines, first_request_s, verdicts, .. } = bill;
    let text = format!(
        "{:.1}% of {billed_core_s} billed core-seconds went into proofs; {verdicts} verdicts
median, 99% and most, in seconds:
  {job_s:?} for {jobs} jobs
  {:?} for the backlog
  {first_request_s:?} until the first request, for {machines} new machines, of which {} had none",
        100.0 * used,
        bill.backlog_s,
        bill.unused_machines,
    );
    output.yes(bill, text)
}
