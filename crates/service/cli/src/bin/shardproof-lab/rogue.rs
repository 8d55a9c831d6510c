use std::path::PathBuf;

use anyhow::{Context, Result};
use shardproof::commands::worker;
use shardproof::output::{Outcome, Output};
use shardproof_circuit::{Circuit, Relation};
use shardproof_lab::faults::Faults;
use shardproof_lab::rogue::{Behaviour, Control, Log, Pact, Swarm, Tactic, Troupe};
use shardproof_lab::tape::Playback;

/// Run a worker that misbehaves as told, and logs each lie that it signs.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    worker: worker::Args,
    /// Compute nothing, and attack the first coordinator in this way instead.
    #[arg(long)]
    swarm: Option<Tactic>,
    /// How many identities the swarm has at a time.
    #[arg(long, default_value_t = 1, requires = "swarm")]
    members: usize,
    #[command(flatten)]
    conduct: Conduct,
}

#[derive(clap::Args)]
pub struct Conduct {
    /// One or more, separated by commas: honest, lie:STEP (wires, helper, rounds, table, fold, open),
    /// other-witness, zero-helper, fitted-helper, cancel-up, cancel-down, false-refusal, stale,
    /// two-answers, malformed, lie-then-silent, garbage, grab, spoiler, sleeper, wait:MS, far:MS,
    /// slow:FACTOR, just-late, staircase:INDEX/FLEET, understate, rejoin, anchor, mute, insist,
    /// taped-lie.
    #[arg(long, value_delimiter = ',', default_value = "honest")]
    behaviour: Vec<Behaviour>,
    /// A file that replaces --behaviour while it is not empty. It is read for each request.
    #[arg(long)]
    control: Option<PathBuf>,
    /// Where each lie is appended, as a line of JSON [default: standard error].
    #[arg(long)]
    log: Option<PathBuf>,
    // It shows a checker which challenges left the leader, and which work was repeated. Off, since
    // it writes a line for each request, at a cost that was not measured. Turn it on when the logs
    // will be checked. See journal/fault-campaign.md.
    /// Also log each request seen, and whether it was computed or cached.
    #[arg(long)]
    log_requests: bool,
    /// The folder through which spoilers collude. Without it a spoiler acts alone.
    #[arg(long)]
    pact: Option<PathBuf>,
    /// For spoilers on separate machines: the HOST:PORT of `shardproof-lab pact`.
    #[arg(long, conflicts_with = "pact")]
    pact_host: Option<String>,
    /// The circuit whose shape of answers garbage, grab and two-answers imitate [default: one of plain gates].
    #[arg(long)]
    circuit: Option<PathBuf>,
    #[command(flatten)]
    faults: Faults,
    #[command(flatten)]
    playback: Playback,
}

impl Conduct {
    fn log(&self) -> Result<Log> {
        Log::open(self.log.as_deref(), self.log_requests).context("cannot open --log")
    }

    pub fn troupe(self) -> Result<Troupe> {
        let log = self.log()?;
        let pact = self.pact.map(Pact::in_folder).transpose().context("cannot use --pact")?;
        let pact = pact.or(self.pact_host.map(Pact::hosted_at)).unwrap_or_else(Pact::in_memory);
        let circuit =
            self.circuit.map(Circuit::open).transpose().context("cannot read --circuit")?;
        let relation = circuit.map_or_else(Relation::plain, |circuit| circuit.relation().clone());
        let control = Control { file: self.control, otherwise: self.behaviour };
        Ok(Troupe {
            faults: self.faults,
            control,
            pact,
            log,
            relation,
            deck: self.playback.open()?,
        })
    }
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    if let Some(tactic) = args.swarm {
        let log = args.conduct.log()?;
        let swarm = Swarm { gateway: args.worker.coordinators[0].clone(), ca: args.worker.ca, log };
        tokio::runtime::Runtime::new()?.block_on(swarm.run(tactic, args.members));
        anyhow::bail!("a swarm needs at least one member");
    }
    let troupe = args.conduct.troupe()?;
    worker::run_wrapped(args.worker, output, |core| troupe.cast(0, core))
}
