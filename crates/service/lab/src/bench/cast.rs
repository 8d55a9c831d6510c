//! Who sits in each seat of a local fleet, and what changes when the clean jobs are over.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;

use super::options::{Options, Scenario};
use crate::cluster::{Fleet, Role};
use crate::faults::Faults;

/// How far away a ring claims to be, and how long a leader takes to believe it.
const RING: &str = "far:1400";
const RING_SETTLING: Duration = Duration::from_secs(18);
const SWARM_SETTLING: Duration = Duration::from_secs(3);
/// The identities of a crowd, for each worker.
const CROWD: usize = 10;
/// The gateway limits each identity, so each machine in `claims` uses several.
const CLAIMANTS: usize = 4;

pub struct Cast {
    options: Options,
    /// Where rogues note the parts that they have played.
    pub parts: PathBuf,
    /// Tells the attackers what to do, in the scenarios that start by more than a request.
    control: PathBuf,
    pact: PathBuf,
}

impl Cast {
    pub fn new(options: &Options, dir: &Path) -> Self {
        let [parts, control, pact] = ["parts", "control", "pact"].map(|name| dir.join(name));
        Self { options: options.clone(), parts, control, pact }
    }

    pub fn role(&self, seat: usize) -> Role {
        let options = &self.options;
        let seeded = |faults| Faults::flags(faults, options.seed, &self.parts);
        let attack = |fault| {
            let seat = format!("--seat={seat}/{}", options.attackers());
            [seeded(fault), vec![seat, format!("--pact={}", self.pact.display())]].concat()
        };
        let mut flags = match options.scenario {
            _ if let Some(reel) = &options.reel => reel.flags(options, seat, &self.parts),
            Scenario::Straggler => seeded("straggler"),
            Scenario::Rotating => seeded("rotating"),
            Scenario::Cheater => seeded("cheater"),
            Scenario::Market => seeded("straggler,cheater"),
            _ if seat >= options.attackers() => Vec::new(),
            Scenario::Spoilers => attack("spoiler"),
            Scenario::Sleepers => attack("sleeper"),
            Scenario::Rejoin => attack("rejoin"),
            Scenario::Staircase => attack("staircase"),
            Scenario::Understated => attack("understate"),
            Scenario::Grab => attack("grab"),
            Scenario::Mute => attack("mute"),
            Scenario::Anchor | Scenario::Ring => {
                vec![format!("--control={}", self.control.display())]
            }
            _ => Vec::new(),
        };
        if options.cluster.sure_blows {
            flags.extend(seeded("hold"));
        }
        let speed = options.speed(seat);
        if speed < 1.0 {
            flags.push(format!("--behaviour=slow:{}", 1.0 / speed));
        }
        if options.cluster.hive.is_some() {
            flags.push(format!("--workers={}", options.hive_size(seat)));
            flags.extend(options.lifetime_s().map(|seconds| format!("--lifetime-s={seconds}")));
            flags.extend(self.circuit());
            return Role::Hive(flags);
        }
        if flags.is_empty() { Role::Worker } else { self.rogue(flags) }
    }

    /// Starts the attacks that would not spare the clean jobs. Returns how long they need to bite.
    pub fn unleash(&self, fleet: &Fleet) -> Result<Duration> {
        let options = &self.options;
        fleet.add(vec![self.rogue(vec!["--behaviour=garbage".into()]); options.cluster.flood])?;
        let swarm = |tactic: &str, members: usize| {
            Role::Rogue(vec![format!("--swarm={tactic}"), format!("--members={members}")])
        };
        let take_over = |role: Role| {
            let mut seats = fleet.workers().into_iter().take(options.attackers());
            seats.try_for_each(|worker| fleet.recast(worker.address, Some(role.clone())))
        };
        match options.scenario {
            Scenario::Claims => {
                take_over(swarm("claims", options.cluster.members.unwrap_or(CLAIMANTS)))?
            }
            Scenario::Hog => take_over(swarm("hog", options.cluster.members.unwrap_or(1)))?,
            Scenario::Crowd => {
                let members = options.cluster.members.unwrap_or(CROWD * options.workers);
                fleet.add(vec![swarm("crowd", members)])?;
            }
            Scenario::Anchor => fs::write(&self.control, "anchor")?,
            Scenario::Ring => {
                fs::write(&self.control, RING)?;
                fleet.add(vec![swarm("throwaway", options.cluster.members.unwrap_or(1))])?;
                return Ok(RING_SETTLING);
            }
            _ => return Ok(Duration::ZERO),
        }
        Ok(SWARM_SETTLING)
    }

    fn rogue(&self, mut flags: Vec<String>) -> Role {
        flags.extend(self.circuit());
        Role::Rogue(flags)
    }

    fn circuit(&self) -> Option<String> {
        Some(format!("--circuit={}", self.options.workload.circuit.as_ref()?.display()))
    }
}
