//! Who misbehaves in which job. Each rogue works that out for itself, from its command line and
//! the request in its hands, so a fleet on separate machines needs nobody to direct it.

mod spells;

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::process::Command;
use std::str::FromStr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};

use clap::ValueEnum;
use shardproof_digest::Digest;
pub use shardproof_local::tenants::SPARED;
use shardproof_protocol::{JobName, Request};
use shardproof_prover::Step;

use crate::process::kill_self;
use crate::rogue::{Behaviour, Script};
use spells::Spell;

/// How long a straggler waits before each reply, and a frozen worker stays frozen.
pub(crate) const PAUSE: Duration = Duration::from_secs(2);
pub(crate) const JOBS_FOR_EACH_LIE: u64 = 5;
/// This file is among the parts from the start of a job until its leader has been struck.
pub(crate) const BLOW_IS_DUE: &str = "blow-is-due";

/// A rogue's part in the [scenario](crate::bench::Scenario) of like name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
#[allow(missing_docs, reason = "the scenarios say what each does")]
pub enum Fault {
    Straggler,
    Cheater,
    Rotating,
    Churn,
    Spoiler,
    Sleeper,
    Rejoin,
    Staircase,
    Understate,
    Grab,
    Mute,
    /// Keeps a job from ending while a blow is due.
    Hold,
    /// A cheater who is cast only as it computes, so no crash or move of its chunk prevents the lie.
    SureCheater,
}

/// A fault, in the jobs that its scenario names, in one batch alone, in every one, or by the clock:
/// `cheater`, `cheater@3`, `cheater@all` or `cheater@clock`.
#[derive(Clone, Copy, Debug)]
pub struct Cue {
    fault: Fault,
    batches: Batches,
}

#[derive(Clone, Copy, Debug)]
enum Batches {
    ByScenario,
    One(u64),
    All,
    ByClock,
}

impl FromStr for Cue {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (fault, batches) = match text.split_once('@') {
            None => (text, Batches::ByScenario),
            Some((fault, "all")) => (fault, Batches::All),
            Some((fault @ ("straggler" | "cheater" | "churn"), "clock")) => {
                (fault, Batches::ByClock)
            }
            Some((fault, batch)) => {
                let batch = batch.parse().map_err(|_| {
                    "write FAULT, FAULT@BATCH or FAULT@all; straggler, cheater and churn also take @clock"
                })?;
                (fault, Batches::One(batch))
            }
        };
        Ok(Self { fault: ValueEnum::from_str(fault, false)?, batches })
    }
}

/// A rogue's seat in a fleet: `3/256`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Seat {
    /// From 0.
    pub index: u64,
    /// How many seats there are.
    pub fleet: u64,
}

impl FromStr for Seat {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let read =
            |(index, fleet): (&str, &str)| Some((index.parse::<u64>().ok()?, fleet.parse().ok()?));
        match text.split_once('/').and_then(read) {
            Some((index, fleet @ 1..)) => Ok(Self { index: index % fleet, fleet }),
            _ => Err("write INDEX/FLEET, as 3/256"),
        }
    }
}

/// The parts that one rogue may play.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Seeded faults")]
pub struct Faults {
    /// Take part in these faults: straggler, cheater, rotating, churn, spoiler, sleeper, rejoin,
    /// staircase (among the colluders of --seat), understate, grab, mute, hold, sure-cheater. With @BATCH after one, only
    /// in that batch, and with @all in every one. With @clock and --seat, one worker in twenty straggles,
    /// a new one cheats every 10 s, and churn ends each after 1,000 s on average. Tenants whose names start with "clean" are spared.
    #[arg(long, value_delimiter = ',', requires = "parts")]
    faults: Vec<Cue>,
    /// The kinds of lie that cheaters take turns at [default: all].
    #[arg(long, value_delimiter = ',')]
    lies: Vec<Behaviour>,
    /// The same for the whole fleet.
    #[arg(long, default_value_t = 1)]
    fault_seed: u64,
    /// INDEX/FLEET. Parts then go to seats by lot. Without it they go to whoever is first given a
    /// chunk that is drawn by lot, and the whole fleet must share the folder of --parts.
    #[arg(long)]
    seat: Option<Seat>,
    /// A folder with a file for each part that was played. It must outlast the process.
    #[arg(long)]
    parts: Option<PathBuf>,
    #[arg(skip)]
    has_answered: bool,
    /// Tells apart the rogues of one process.
    #[arg(skip)]
    player: u64,
}

impl Script for Faults {
    /// It may first freeze the process, or end it.
    fn behaviours(&mut self, request: &Request) -> Vec<Behaviour> {
        let job = &request.job;
        let is_liar = || self.holds("liar", job, "");
        let covering = self.faults.iter().filter(|cue| cue.covers(job));
        let is_by_clock = |cue: &&Cue| matches!(cue.batches, Batches::ByClock);
        let by_clock =
            covering.clone().filter(is_by_clock).filter_map(|it| self.play_spell(it.fault));
        let cued = covering.filter(|cue| !is_by_clock(cue)).map(|cue| cue.fault);
        let may_become_liar = cued.clone().any(|fault| fault == Fault::Cheater) && !is_liar();
        let mut behaviours: Vec<_> = cued.filter_map(|fault| self.play(fault, request)).collect();
        // Nobody else will take the part, so the request that it came with must be answered.
        behaviours.extend((may_become_liar && is_liar()).then_some(Behaviour::Insist));
        behaviours.extend(by_clock);
        behaviours
    }

    fn last_moment_lie(&mut self, request: &Request) -> Option<Behaviour> {
        let is_cued = |cue: &Cue| cue.fault == Fault::SureCheater && cue.covers(&request.job);
        self.faults.iter().any(is_cued).then(|| self.cheat(request))?
    }

    fn answered(&mut self) {
        self.has_answered = true;
    }
}

impl Faults {
    /// The same parts, for another rogue of this process to compete for. A hive's `member` sits so
    /// many seats after the process's own.
    pub(crate) fn for_next_player(&self, member: usize) -> Self {
        static PLAYERS: AtomicU64 = AtomicU64::new(0);
        let seat = self.seat.map(|it| Seat { index: (it.index + member as u64) % it.fleet, ..it });
        Self { player: PLAYERS.fetch_add(1, Relaxed), seat, ..self.clone() }
    }

    /// The flags for the rogues of one machine.
    pub fn flags(faults: &str, seed: u64, parts: &std::path::Path) -> Vec<String> {
        let (seed, parts) = (seed.to_string(), parts.display().to_string());
        ["--faults", faults, "--fault-seed", &seed, "--parts", &parts].map(String::from).into()
    }

    /// The tenant, the batch and the process of each liar that has been cast.
    pub(crate) fn liars(parts: &std::path::Path) -> impl Iterator<Item = (String, u64, u32)> {
        fs::read_dir(parts).into_iter().flatten().flatten().filter_map(|file| {
            let name = file.file_name().into_string().ok()?;
            let (tenant, batch) = name.strip_suffix("..liar")?.rsplit_once('.')?;
            let process = fs::read_to_string(file.path()).ok()?.split('-').next()?.parse().ok()?;
            Some((tenant.into(), batch.parse().ok()?, process))
        })
    }

    fn play(&self, fault: Fault, request: &Request) -> Option<Behaviour> {
        let job = &request.job;
        match fault {
            Fault::Straggler => {
                self.is_cast("straggler", request).then_some(Behaviour::Wait(PAUSE))
            }
            Fault::Cheater => self.cheat(request),
            Fault::SureCheater => None,
            Fault::Spoiler => Some(Behaviour::Spoiler),
            Fault::Sleeper => Some(Behaviour::Sleeper),
            Fault::Rejoin => self.noted("rejoin", job, Behaviour::Rejoin),
            Fault::Understate => self.noted("understate", job, Behaviour::Understate),
            Fault::Mute => self.noted("mute", job, Behaviour::Mute),
            Fault::Staircase => {
                let seat = self.seat.unwrap_or(Seat { index: 0, fleet: 1 });
                self.noted("staircase", job, Behaviour::Staircase(seat))
            }
            Fault::Grab => {
                // Its successor waits for the next job.
                let seat = self.seat.map_or(0, |seat| seat.index).to_string();
                (self.claim("grab", job, &seat) || self.holds("grab", job, &seat))
                    .then_some(Behaviour::Grab)
            }
            Fault::Rotating => {
                if self.is_first_at_step(request) {
                    freeze();
                }
                None
            }
            Fault::Hold => {
                let due = self.parts.as_ref()?.join(BLOW_IS_DUE);
                while request.query.step() == Step::Open && due.exists() {
                    std::thread::sleep(Duration::from_millis(5));
                }
                None
            }
            Fault::Churn => {
                if self.is_leaving(request) {
                    kill_self();
                }
                None
            }
        }
    }

    fn cheat(&self, request: &Request) -> Option<Behaviour> {
        let lie = self.lie(turn(&request.job) / JOBS_FOR_EACH_LIE + tenant_number(&request.job));
        // A chunk may change hands, so the part waits for the step at which it is played.
        let from = match lie {
            Behaviour::Lie(step) => step,
            Behaviour::ZeroHelper => Step::Helper,
            Behaviour::FalseSelectors => Step::Table,
            Behaviour::Stale if !self.has_answered => return None,
            _ => Step::Wires,
        };
        (request.query.step() >= from && self.is_cast("liar", request)).then_some(lie)
    }

    fn play_spell(&self, fault: Fault) -> Option<Behaviour> {
        let spell = Spell::at(UNIX_EPOCH.elapsed().ok()?, self.fault_seed, self.seat?);
        // The successor in this seat is a new machine, and does not inherit the part.
        let is_first = |part: &str, number: u64| {
            let path = self.parts.as_ref().map(|parts| parts.join(format!("{number}.{part}")));
            self.claim_file(path.clone()) || self.holds_file(path)
        };
        match fault {
            Fault::Straggler => spell.straggles().then_some(Behaviour::Wait(PAUSE)),
            Fault::Cheater => {
                let since = spell.lies_since().filter(|&since| is_first("liar", since));
                since.map(|since| self.lie(since))
            }
            _ if spell.dies() && is_first("exit", spell.number) => kill_self(),
            _ => None,
        }
    }

    /// The kinds take turns.
    fn lie(&self, turn: u64) -> Behaviour {
        let kinds = if self.lies.is_empty() { &Behaviour::LIES } else { &self.lies[..] };
        kinds[(turn.wrapping_add(self.fault_seed) % kinds.len() as u64) as usize]
    }

    /// Puts on record that this process has misbehaved in the job.
    fn noted(&self, part: &str, job: &JobName, behaviour: Behaviour) -> Option<Behaviour> {
        self.claim(part, job, &std::process::id().to_string());
        Some(behaviour)
    }

    /// Whether this rogue has the part for the whole of the request's job.
    fn is_cast(&self, part: &str, request: &Request) -> bool {
        let draw = self.draw(part, &request.job);
        let called = match self.seat {
            Some(seat) => draw % seat.fleet == seat.index,
            None => {
                // The upper half of the array may be padding, which nobody is given.
                let place = request.place;
                let chunks = match place.stack {
                    Some(it) => u64::from(it.ranges) << it.log_groups.saturating_sub(1),
                    None => 1 << place.log_rows.saturating_sub(place.log_chunk + 1),
                };
                u64::from(place.chunk) == draw % chunks
            }
        };
        (called && self.claim(part, &request.job, "")) || self.holds(part, &request.job, "")
    }

    /// One worker for each step, and no worker twice in a job.
    fn is_first_at_step(&self, request: &Request) -> bool {
        let (job, me) = (&request.job, std::process::id().to_string());
        let step = Digest::of(&request.query.to_bytes()).to_string();
        !self.holds("freeze", job, &me)
            && self.claim("step", job, &step)
            && self.claim("freeze", job, &me)
    }

    /// A tenth of the seats leave in each job, each at a step of its own, and only once.
    fn is_leaving(&self, request: &Request) -> bool {
        const STEPS: [Step; 4] = [Step::Wires, Step::Helper, Step::Rounds, Step::Open];
        let Some(Seat { index, .. }) = self.seat else { return false };
        let draw = self.draw("exit", &request.job) >> 1;
        (draw + index).is_multiple_of(10)
            && request.query.step() >= STEPS[((draw + index) / 10 % 4) as usize]
            && self.claim("exit", &request.job, &index.to_string())
    }

    fn draw(&self, part: &str, job: &JobName) -> u64 {
        lot(&format!("{} {part} {} {}", self.fault_seed, job.tenant, job.batch))
    }

    /// Takes the part, unless somebody has taken it before.
    fn claim(&self, part: &str, job: &JobName, detail: &str) -> bool {
        self.claim_file(self.file(part, job, detail))
    }

    fn claim_file(&self, path: Option<PathBuf>) -> bool {
        path.is_some_and(|path| {
            let file = fs::create_dir_all(path.with_file_name("")).and(File::create_new(path));
            file.and_then(|mut file| file.write_all(self.name().as_bytes())).is_ok()
        })
    }

    fn holds(&self, part: &str, job: &JobName, detail: &str) -> bool {
        self.holds_file(self.file(part, job, detail))
    }

    fn holds_file(&self, path: Option<PathBuf>) -> bool {
        path.and_then(|path| fs::read_to_string(path).ok()) == Some(self.name())
    }

    fn name(&self) -> String {
        format!("{}-{}", std::process::id(), self.player)
    }

    fn file(&self, part: &str, job: &JobName, detail: &str) -> Option<PathBuf> {
        let name = format!("{}.{}.{detail}.{part}", job.tenant, job.batch);
        Some(self.parts.as_ref()?.join(name))
    }
}

impl Cue {
    fn covers(&self, job: &JobName) -> bool {
        let is_named = match self.batches {
            Batches::ByScenario => {
                self.fault != Fault::Cheater || turn(job).is_multiple_of(JOBS_FOR_EACH_LIE)
            }
            Batches::One(batch) => batch == job.batch,
            Batches::All | Batches::ByClock => true,
        };
        is_named && !job.tenant.starts_with(SPARED)
    }
}

fn lot(name: &str) -> u64 {
    u64::from_le_bytes(*blake3::hash(name.as_bytes()).as_bytes().first_chunk().expect("32 bytes"))
}

/// Tenants are set apart by their numbers, so that they do not all meet a liar at once.
fn turn(job: &JobName) -> u64 {
    job.batch.wrapping_add(tenant_number(job))
}

fn tenant_number(job: &JobName) -> u64 {
    job.tenant.rsplit('-').next().and_then(|number| number.parse().ok()).unwrap_or(0)
}

/// Stops every thread of this process, heartbeats included, until a shell wakes it.
fn freeze() {
    let waker = format!("kill -STOP $PPID; sleep {}; kill -CONT $PPID", PAUSE.as_secs());
    if let Err(error) = Command::new("sh").args(["-c", &waker]).status() {
        tracing::error!("cannot freeze: {error}");
    }
}
