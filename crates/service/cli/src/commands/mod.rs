//! One file a command, each with its `Args` and its `run`.

mod autoscale;
mod backup;
mod capacity;
mod cells;
mod ceremony;
mod certify;
mod circuits;
mod claim;
mod completions;
mod configure;
mod contract;
mod convert;
pub mod coordinator;
mod deletion;
mod doctor;
mod earnings;
mod evidence;
mod found;
mod generate;
mod generations;
mod identity;
mod inspect;
mod judge;
mod keygen;
mod market;
mod proof;
mod prove;
mod receipts;
mod register;
mod relay;
mod restore;
mod revoke;
mod setup;
mod span;
mod stake;
mod status;
mod steer;
mod submit;
mod tally;
mod ticket;
mod token;
mod up;
mod uploads;
mod usage;
mod verdicts;
mod verify;
pub mod worker;
mod workers;

use anyhow::Result;

use crate::output::{Outcome, Output};

/// Each command's help is the comment on its `Args`.
#[derive(clap::Subcommand)]
#[allow(missing_docs, reason = "a comment here would replace that help")]
pub enum Command {
    Setup(setup::Args),
    Generate(generate::Args),
    Convert(convert::Args),
    Inspect(inspect::Args),
    Keygen(keygen::Args),
    Prove(prove::Args),
    Verify(verify::Args),
    Ceremony(ceremony::Args),
    Contract(contract::Args),
    Coordinator(Box<coordinator::Args>),
    Found(Box<found::Args>),
    Doctor(Box<doctor::Args>),
    Backup(Box<backup::Args>),
    Restore(Box<restore::Args>),
    Worker(worker::Args),
    Earnings(earnings::Args),
    Identity(identity::Args),
    Ticket(ticket::Args),
    Revoke(revoke::Args),
    Market(Box<market::Args>),
    Judge(Box<judge::Args>),
    Stake(Box<stake::Args>),
    Register(register::Args),
    #[command(flatten)]
    Circuits(circuits::Args),
    Submit(submit::Args),
    Status(status::Args),
    Uploads(uploads::Args),
    Proof(proof::Args),
    Span(span::Args),
    Relay(Box<relay::Args>),
    #[command(flatten)]
    Steer(steer::Args),
    #[command(flatten)]
    Generations(generations::Args),
    #[command(flatten)]
    Deletion(deletion::Args),
    Usage(usage::Args),
    Workers(workers::Args),
    Capacity(capacity::Args),
    Autoscale(autoscale::Args),
    Cells(cells::Args),
    /// List the workers that were convicted, and their evidence. A tenant sees those of its own jobs.
    Verdicts(verdicts::Args),
    Receipts(receipts::Args),
    Tally(tally::Args),
    Claim(claim::Args),
    Evidence(evidence::Args),
    Up(up::Args),
    Configure(configure::Args),
    Certify(certify::Args),
    Token(token::Args),
    Completions(completions::Args),
}

impl Command {
    /// What it is doing, if it can take minutes and has an end.
    fn long_work(&self) -> Option<&'static str> {
        Some(match self {
            Self::Setup(_) | Self::Ceremony(_) => "working on the setup",
            Self::Generate(_) => "generating",
            Self::Convert(_) | Self::Inspect(_) | Self::Keygen(_) => "reading the circuit",
            Self::Prove(_) => "proving",
            Self::Register(_) => "registering",
            Self::Submit(_) => "at work on the batch",
            Self::Backup(_) | Self::Restore(_) => "copying",
            Self::Evidence(_) => "at work on the evidence",
            Self::Doctor(_) => "checking",
            Self::Receipts(_) | Self::Verdicts(_) => "reading the feed",
            Self::Tally(_) | Self::Claim(_) | Self::Earnings(_) => "checking signatures",
            _ => return None,
        })
    }

    /// Runs the command to its end.
    pub fn run(self, output: Output) -> Result<Outcome> {
        self.long_work().into_iter().for_each(crate::progress::keep_reporting);
        match self {
            Self::Setup(args) => setup::run(args, output),
            Self::Generate(args) => generate::run(args, output),
            Self::Convert(args) => convert::run(args, output),
            Self::Inspect(args) => inspect::run(args, output),
            Self::Keygen(args) => keygen::run(args, output),
            Self::Prove(args) => prove::run(args, output),
            Self::Verify(args) => verify::run(args, output),
            Self::Ceremony(args) => ceremony::run(args, output),
            Self::Contract(args) => contract::run(args, output),
            Self::Coordinator(args) => coordinator::run(*args, output),
            Self::Found(args) => found::run(*args, output),
            Self::Doctor(args) => doctor::run(*args, output),
            Self::Backup(args) => backup::run(*args, output),
            Self::Restore(args) => restore::run(*args, output),
            Self::Worker(args) => worker::run(args, output),
            Self::Earnings(args) => earnings::run(args, output),
            Self::Identity(args) => identity::run(args, output),
            Self::Ticket(args) => ticket::run(args, output),
            Self::Revoke(args) => revoke::run(args, output),
            Self::Market(args) => market::run(*args),
            Self::Judge(args) => judge::run(*args),
            Self::Stake(args) => stake::run(*args, output),
            Self::Register(args) => register::run(args, output),
            Self::Circuits(args) => circuits::run(args, output),
            Self::Submit(args) => submit::run(args, output),
            Self::Status(args) => status::run(args, output),
            Self::Uploads(args) => uploads::run(args, output),
            Self::Proof(args) => proof::run(args, output),
            Self::Span(args) => span::run(args, output),
            Self::Relay(args) => relay::run(*args, output),
            Self::Steer(args) => steer::run(args, output),
            Self::Generations(args) => generations::run(args, output),
            Self::Deletion(args) => deletion::run(args, output),
            Self::Usage(args) => usage::run(args, output),
            Self::Workers(args) => workers::run(args, output),
            Self::Capacity(args) => capacity::run(args, output),
            Self::Autoscale(args) => autoscale::run(args, output),
            Self::Cells(args) => cells::run(args, output),
            Self::Verdicts(args) => verdicts::run(args, output),
            Self::Receipts(args) => receipts::run(args, output),
            Self::Tally(args) => tally::run(args, output),
            Self::Claim(args) => claim::run(args, output),
            Self::Evidence(args) => evidence::run(args, output),
            Self::Up(args) => up::run(args, output),
            Self::Configure(args) => configure::run(args, output),
            Self::Certify(args) => certify::run(args, output),
            Self::Token(args) => token::run(args, output),
            Self::Completions(args) => completions::run(args, output),
        }
    }
}
