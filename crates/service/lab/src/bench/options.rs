//! What the benchmark can be asked for.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use serde::{Deserialize, Serialize};
use shardproof_circuit::size;
use shardproof_client::RegisterOptions;
use shardproof_client::Slicing;
use shardproof_protocol::api::MAX_CELLS;
use shardproof_prover::{Scheme, Slotting};

use super::arrivals::Shares;
use super::network::{self, Network};
use super::outages::{self, Kind, Outage, Outages};
use super::start::StartAt;
use super::taped::Reel;
use crate::faults::Seat;
use crate::workload;

/// How long a worker of a hive lasts on average, in the scenarios with churn.
const LIFETIME_S: u32 = 1000;

/// What is wrong with the fleet, or special about the load.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scenario {
    /// Nothing goes wrong.
    #[default]
    Clean,
    /// In each job a worker in good standing starts waiting 2 s before every reply.
    Straggler,
    /// At each step a different busy worker is frozen for 2 s.
    Rotating,
    /// In each job a tenth of the workers are killed, and empty ones join.
    Churn,
    /// One job in five, the first included, has a new liar. The kinds of lie take turns.
    Cheater,
    /// A fifth of the workers collude to force as many reruns as they can.
    Spoilers,
    /// As spoilers, but each identity first earns its standing with honest work.
    Sleepers,
    /// A third of the workers, once given a request, claim it in a new session every 50 ms, and never answer.
    Rejoin,
    /// A third of the workers answer truly, in groups that are each as late as they can be.
    Staircase,
    /// A third of the workers hold each reply back for as long as it took.
    Understated,
    /// In each job a new identity claims every chunk, and answers garbage at once.
    Grab,
    /// A third of the workers report keys gained and lost, as fast as they may.
    Claims,
    /// A worker keeps a colluding tenant's light request ahead of a heavy one.
    Anchor,
    /// A throwaway key lies in each job, while honest machines are replaced and a ring claims to be far away.
    Ring,
    /// Fresh identities, ten times the fleet, sit on whatever they are given.
    Crowd,
    /// A third of the workers hold slow downloads open.
    Hog,
    /// As crash, and a worker falls silent just after each change of leader.
    Mute,
    /// In each job the coordinator is killed at a random moment and restarted.
    Crash,
    /// Three coordinators on etcd and S3. In each job the leader is killed or frozen.
    Failover,
    /// Straggler, churn and cheater at once, with uneven tenants and workers.
    Market,
    /// A tenant sends all its batches at once, the first a little after the others.
    Burst,
}

/// One run of the benchmark.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// How many to start, each with one proving thread. With --join, how many to wait for.
    #[arg(long, default_value = "8", value_parser = size::parse::<usize>)]
    pub workers: usize,
    /// Timed jobs.
    #[arg(long, default_value = "5", value_parser = size::parse::<usize>)]
    pub jobs: usize,
    /// Of the circuit, the arrivals and the faults.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// What goes wrong.
    #[arg(long, default_value = "clean")]
    pub scenario: Scenario,
    /// A folder with the `shardproof` of any commit, and its `shardproof-lab` if it has one. They
    /// are run for every process, and the tenant uses their commands instead of this build's library.
    #[arg(long, value_name = "DIR")]
    pub binaries: Option<PathBuf>,
    /// Untimed jobs at the start.
    #[arg(long, default_value_t = 2)]
    pub warmups: usize,
    /// Jobs without faults, sent one at a time, whose median is T.
    #[arg(long, default_value = "5", value_parser = size::parse::<usize>)]
    pub clean_jobs: usize,
    /// How often to time the yardstick. The best counts, and with none it is null.
    #[arg(long, default_value_t = 3)]
    pub yardstick_runs: usize,
    /// Gates in a chunk [default: the coordinator's choice].
    #[arg(long, value_parser = size::parse::<u64>)]
    pub chunk_size: Option<u64>,
    /// With --scheme powers, up to so many of a batch's --witnesses share a slot, as in `register`.
    #[arg(long)]
    pub width: Option<u8>,
    /// The commitment scheme: pst or powers. With --join, that of the cluster, for --check-local.
    #[arg(long, default_value_t = Scheme::Pst)]
    pub scheme: Scheme,
    /// Who slices a witness: client, direct (and straight into S3) or coordinator [default: auto].
    #[arg(long)]
    pub slicing: Option<Slicing>,
    /// A job that takes longer than this many seconds fails.
    #[arg(long, default_value_t = 600)]
    pub deadline_s: u64,
    // It shows that the fleet's proof has the bytes of one machine's. Off, since it proves every
    // batch again; that time was not measured. Turn it on after a change to the prover or an
    // importer, as in journal/halo2-import.md.
    /// Afterwards prove every timed batch on this machine alone, and compare the bytes.
    #[arg(long)]
    pub check_local: bool,
    // It lets `scripts/soak` count the stores' threads at rest. Off, since the command would wait
    // for its input. See journal/bugs/soak-takes-load-for-leaks.md.
    /// When all is measured, keep the cluster running until standard input ends.
    #[arg(long)]
    pub linger: bool,
    /// Save each job's timeline in this folder.
    #[arg(long)]
    pub timelines: Option<PathBuf>,
    /// Work in this new folder, and keep it with its logs [default: a temporary one].
    #[arg(long)]
    pub dir: Option<PathBuf>,
    #[command(flatten)]
    #[allow(missing_docs, reason = "its options are documented")]
    pub workload: workload::Options,
    #[command(flatten)]
    #[allow(missing_docs, reason = "its options are documented")]
    pub load: LoadOptions,
    #[command(flatten)]
    #[allow(missing_docs, reason = "its options are documented")]
    pub cluster: ClusterOptions,
    /// Use the running cluster with these API addresses. Its rogues bring their own faults.
    #[arg(
        long,
        value_name = "URL,...",
        value_delimiter = ',',
        requires = "credentials",
        conflicts_with = "ClusterOptions",
        help_heading = "Separate machines"
    )]
    pub join: Vec<String>,
    /// The folder that `shardproof configure` wrote for it.
    #[arg(long, requires = "join", help_heading = "Separate machines")]
    pub credentials: Option<PathBuf>,
    /// Play only every Nth tenant, from number I on. Give each of N machines the same other options.
    #[arg(long, value_name = "I/N", requires_all = ["join", "start_at"], conflicts_with = "load", help_heading = "Separate machines")]
    pub part: Option<Seat>,
    /// Start the timed jobs at this time, in seconds since 1970. Or name a file, and write the time
    /// into it once every part has logged that it is ready.
    #[arg(long, value_name = "SECONDS|FILE", help_heading = "Separate machines")]
    pub start_at: Option<StartAt>,
    /// Write a line to this file as each timed batch ends, for `bench-sum`.
    #[arg(long, value_name = "FILE", help_heading = "Separate machines")]
    pub record: Option<PathBuf>,
    /// If tenants and workers play a tape, or record one.
    #[arg(skip)]
    pub(super) reel: Option<Reel>,
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Load (by default one job at a time)")]
pub struct LoadOptions {
    /// [default: 1, and 8 in market]
    #[arg(long, value_parser = size::parse::<usize>)]
    pub tenants: Option<usize>,
    /// The share of jobs that the first tenant sends [default: an equal one, and 0.5 in market].
    #[arg(long, value_parser = positive)]
    pub skew: Option<f64>,
    /// Draw each job's tenant by Zipf's law: the share of the Kth is as 1/K to this power.
    #[arg(long, conflicts_with = "skew", value_parser = positive)]
    pub zipf: Option<f64>,
    /// Halfway through the jobs, the first two tenants change places.
    #[arg(long)]
    pub swing: bool,
    /// Keep so many jobs under way: each is due when another has ended.
    #[arg(long, group = "arrivals", value_parser = size::parse::<usize>)]
    pub in_flight: Option<usize>,
    /// Jobs a second in all, sent whether or not earlier ones have ended.
    #[arg(long, group = "arrivals", value_parser = positive)]
    pub rate: Option<f64>,
    /// The rate as a share of capacity, which is measured first with a backlog of clean jobs.
    #[arg(long, group = "arrivals", value_parser = positive)]
    pub load: Option<f64>,
    // It measures throughput, and how late a backlog's first proof is; it gains no time. Off, since
    // latency then includes the queue. Turn it on to judge a change to the queue, as in
    // journal/two-lanes.md.
    /// All jobs are due at once.
    #[arg(long, group = "arrivals")]
    pub backlog: bool,
    // It takes bursts out of a run; how much noise that saves was not measured. Off, since real
    // jobs come in bursts (journal/market-tail.md). Turn it on for a steady load, as in
    // journal/soak.md.
    /// Equal gaps between arrivals, instead of a Poisson process.
    #[arg(long)]
    pub even: bool,
    /// The size of the backlog that measures capacity.
    #[arg(long, default_value = "16", value_parser = size::parse::<usize>)]
    pub capacity_jobs: usize,
    /// Disk for witnesses, but at least one batch's. Further batches wait until earlier ones are acknowledged.
    #[arg(long, default_value_t = 12.0, value_parser = positive)]
    pub witness_gib: f64,
}

#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "The local cluster")]
pub struct ClusterOptions {
    /// What lies between the processes.
    #[arg(long, default_value = "internet")]
    pub network: Network,
    /// More than one run on etcd and S3 [default: 1, and 3 in failover].
    #[arg(long, value_parser = size::parse::<usize>)]
    pub coordinators: Option<usize>,
    /// How many cells the coordinators lead. The default of --tenants is multiplied by it.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_CELLS)))]
    pub cells: u32,
    // It shows what an S3 costs that does not limit a URL's uses. Off, since Garage is the usual
    // store. Turn it on after a change to how inputs travel. See journal/inputs-from-standbys.md.
    /// Keep the bucket in SeaweedFS, as an ordinary S3, behind as many links as Garage has.
    #[arg(long, requires = "coordinators")]
    pub seaweedfs: bool,
    /// Speeds up to 1, dealt to the workers in turn [default: the network's, and 1,1,0.333 in market on loopback].
    #[arg(long, value_delimiter = ',', value_parser = positive)]
    pub speeds: Vec<f64>,
    /// Milliseconds added to each round trip between a worker and a coordinator.
    #[arg(long, value_parser = positive)]
    pub link_delay_ms: Option<f64>,
    /// Milliseconds added to each round trip to S3. The coordinators are then 3 by default.
    #[arg(long, value_parser = positive)]
    pub bucket_delay_ms: Option<f64>,
    /// Put the coordinators and the stores' members in three regions, so many milliseconds apart.
    #[arg(long, value_parser = positive, conflicts_with_all = ["bucket_delay_ms", "seaweedfs"])]
    pub regions_ms: Option<f64>,
    /// Run up to so many workers in each process. They have one speed and one distance.
    #[arg(long, value_name = "WORKERS", value_parser = size::parse::<usize>)]
    pub hive: Option<usize>,
    /// Seconds that a worker of a hive lasts on average. It takes the place of a scenario's churn
    /// [default: 1000 in churn and market, and else for ever].
    #[arg(long, requires = "hive", value_parser = clap::value_parser!(u32).range(1..))]
    pub lifetime_s: Option<u32>,
    /// `target` for the target's three faults, or a list like kill-leader@30+10,kill-store@60, in
    /// seconds. The other kinds are stop-leader, freeze-leader, starve-leader and lose-region.
    #[arg(long, value_name = "KIND@AT+FOR,...", conflicts_with = "kill_leader_at_s")]
    pub outages: Option<Outages>,
    /// Kill the leader so many seconds into the timed jobs, and start it again.
    #[arg(long, value_parser = positive)]
    pub kill_leader_at_s: Option<f64>,
    /// Freeze it for so many seconds instead.
    #[arg(long, requires = "kill_leader_at_s", value_parser = positive)]
    pub freeze_s: Option<f64>,
    /// For that time, freeze it only for this share of every 40 ms, as a crowded host does.
    #[arg(long, requires = "freeze_s", value_parser = share)]
    pub freeze_share: Option<f64>,
    /// The CPUs of the coordinators, of the stores, and of the workers and tenants, as 0-15:16-23:24-31.
    #[arg(long, value_parser = three_lists)]
    pub cpus: Option<[String; 3]>,
    // Every blow lands, however short a job is. Off, since the wait would count as latency. Turn it
    // on in tests. See journal/bugs/blow-races-a-short-job.md.
    /// In crash, failover and mute, workers hold each job's last step until its leader is struck.
    #[arg(long)]
    pub sure_blows: bool,
    /// How many of the workers attack, in the scenarios from spoilers to mute.
    #[arg(long)]
    pub attackers: Option<usize>,
    /// The identities of each process that computes nothing, in claims, ring, crowd and hog.
    #[arg(long)]
    pub members: Option<usize>,
    /// So many fresh identities join after the clean jobs, and answer garbage at once.
    #[arg(long, default_value_t = 0)]
    pub flood: usize,
    /// Disk for the caches of all workers together, though each gets at least 256 MiB.
    #[arg(long, default_value_t = 16)]
    pub cache_gib: u32,
    /// More flags for each coordinator, as one string.
    #[arg(long, value_delimiter = ' ', allow_hyphen_values = true)]
    pub coordinator_flags: Vec<String>,
    /// More flags for each worker, as one string.
    #[arg(long, value_delimiter = ' ', allow_hyphen_values = true)]
    pub worker_flags: Vec<String>,
}

impl Options {
    /// What each tenant asks of its circuit's keys.
    pub(super) fn registration(&self) -> RegisterOptions {
        let witnesses =
            Some(self.workload.witnesses).filter(|&it| it > 1 && self.scheme == Scheme::Powers);
        let width = witnesses.and(self.width);
        RegisterOptions { scheme: None, chunk_size: self.chunk_size, witnesses, width }
    }

    /// What the setup must serve for a circuit of so many gates.
    pub(super) fn setup_gates(&self, gates: u64) -> u64 {
        let RegisterOptions { witnesses, width, .. } = self.registration();
        gates << Slotting::of(witnesses, width).log_slots()
    }

    pub(super) fn tenants(&self) -> usize {
        let each = if self.scenario == Scenario::Market { 8 } else { 1 };
        self.load.tenants.unwrap_or(each * self.cluster.cells as usize)
    }

    /// Refuses those that do not go together.
    pub(super) fn check(&self) -> Result<()> {
        use Scenario::*;
        ensure!(
            self.coordinators() > 1 || !self.needs_group(),
            "failover, --bucket-delay-ms, --regions-ms and outages of a store need several coordinators"
        );
        ensure!(
            self.cluster.regions_ms.is_none() || self.cluster.network == Network::Loopback,
            "--regions-ms needs --network loopback"
        );
        ensure!(
            self.load.rate.is_some() || !matches!(self.cluster.outages, Some(Outages::Target)),
            "--outages target needs --rate, which gives the length of the run"
        );
        ensure!(
            self.cluster.cells as usize <= self.tenants(),
            "each cell needs a tenant; raise --tenants"
        );
        ensure!(!self.load.swing || self.tenants() > 1, "--swing needs two tenants");
        let for_hives = [Clean, Straggler, Churn, Cheater, Crash, Failover, Market, Burst];
        ensure!(
            self.cluster.hive.is_none() || for_hives.contains(&self.scenario),
            "that scenario needs a process for each worker; leave out --hive"
        );
        let parts = self.part.map_or(1, |part| part.fleet as usize);
        ensure!(
            self.workload.circuits.max(parts) <= self.tenants(),
            "each circuit and each part needs a tenant; raise --tenants"
        );
        Ok(())
    }

    /// Whether this machine sends the jobs of the tenant with this number.
    pub(super) fn plays(&self, tenant: usize) -> bool {
        self.part.is_none_or(|part| tenant as u64 % part.fleet == part.index)
    }

    /// Whether this machine meters the service. Listing a large fleet costs the leaders, so only one does.
    pub(super) fn meters(&self) -> bool {
        self.plays(0)
    }

    /// The tenant of each timed job.
    pub(super) fn senders(&self) -> Vec<usize> {
        let mut senders = self.shares().senders(self.jobs, self.tenants(), self.seed);
        let swung = senders[self.jobs / 2..].iter_mut().filter(|it| self.load.swing && **it < 2);
        swung.for_each(|sender| *sender = 1 - *sender);
        senders
    }

    fn shares(&self) -> Shares {
        let usual =
            if self.scenario == Scenario::Market { 0.5 } else { 1.0 / self.tenants() as f64 };
        self.load.zipf.map_or(Shares::First(self.load.skew.unwrap_or(usual)), Shares::Zipf)
    }

    /// How many processes the workers are.
    pub(super) fn seats(&self) -> usize {
        self.workers.div_ceil(self.cluster.hive.unwrap_or(1))
    }

    /// How many workers the process in this seat has.
    pub(super) fn hive_size(&self, seat: usize) -> usize {
        (self.workers + seat) / self.seats()
    }

    pub(super) fn lifetime_s(&self) -> Option<u32> {
        let has_churn = matches!(self.scenario, Scenario::Churn | Scenario::Market);
        self.cluster.lifetime_s.or(has_churn.then_some(LIFETIME_S))
    }

    fn needs_group(&self) -> bool {
        self.scenario == Scenario::Failover
            || self.cluster.bucket_delay_ms.is_some()
            || self.outages().iter().any(|it| matches!(it.kind, Kind::KillStore | Kind::LoseRegion))
            || self.cluster.regions_ms.is_some()
    }

    pub(super) fn outages(&self) -> Vec<Outage> {
        let ClusterOptions { outages, kill_leader_at_s, freeze_s, freeze_share, .. } =
            &self.cluster;
        let kind = match (freeze_s, freeze_share) {
            (None, _) => Kind::KillLeader,
            (_, None) => Kind::FreezeLeader,
            _ => Kind::StarveLeader,
        };
        let one = |at_s| Outage { kind, at_s, for_s: freeze_s.unwrap_or_default() };
        match (outages, self.load.rate) {
            (Some(Outages::Target), Some(rate)) => outages::of_the_target(self.jobs as f64 / rate),
            (Some(Outages::Listed(all)), _) => all.clone(),
            _ => kill_leader_at_s.map(one).into_iter().collect(),
        }
    }

    pub(super) fn coordinators(&self) -> usize {
        self.cluster.coordinators.unwrap_or(if self.needs_group() { 3 } else { 1 })
    }

    pub(super) fn network(&self) -> Network {
        if self.join.is_empty() { self.cluster.network } else { Network::Real }
    }

    pub(super) fn speed(&self, seat: usize) -> f64 {
        let speeds = match (&self.cluster.speeds[..], self.network(), self.scenario) {
            ([], Network::Internet, _) => &network::speeds(self.seats())[..],
            ([], _, Scenario::Market) => &[1.0, 1.0, 1.0 / 3.0],
            ([], ..) => &[1.0],
            (speeds, ..) => speeds,
        };
        speeds[seat % speeds.len()]
    }

    /// How many seats, from the first on, attack in every job.
    pub(super) fn attackers(&self) -> usize {
        use Scenario::*;
        let usual = match self.scenario {
            Spoilers | Sleepers => (self.workers + 2) / 5,
            Rejoin | Staircase | Understated | Claims | Hog => self.workers / 3,
            Ring => (2 * self.workers).div_ceil(9),
            Grab | Anchor | Mute => 1,
            _ => return 0,
        };
        self.cluster.attackers.unwrap_or(usual)
    }

    pub(super) fn plays_tape(&self) -> bool {
        self.reel.as_ref().is_some_and(|reel| !reel.is_recording)
    }

    pub(super) fn has_faults(&self) -> bool {
        !matches!(self.scenario, Scenario::Clean | Scenario::Burst) || self.cluster.flood > 0
    }
}

fn three_lists(text: &str) -> Result<[String; 3], &'static str> {
    let lists = Vec::from_iter(text.split(':').map(String::from));
    lists.try_into().or(Err("write three lists of CPUs, as 0-15:16-23:24-31"))
}

fn share(text: &str) -> Result<f64, &'static str> {
    positive(text).ok().filter(|&share| share < 1.0).ok_or("write a number between 0 and 1")
}

pub(super) fn positive(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|number: &f64| number.is_normal() && *number > 0.0)
        .ok_or("write a positive number")
}
