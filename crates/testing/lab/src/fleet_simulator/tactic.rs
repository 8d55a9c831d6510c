//! All that colluders can do without signing anything false, as numbers that a search can vary.

use rand::{Rng, RngExt, seq::IndexedRandom};
use serde::{Deserialize, Serialize};
use shardproof_coordinator::time::{MILLISECOND, Time};
use shardproof_protocol::Dropped;

use super::{
    attacks::{
        Attack, Claims, Grab, Intent, Loot, Lots, NewKey, Quitter, Rejoin, Staircase, Turns,
    },
    scenario::Cast,
};
use crate::rogue::Stairs;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Tactic {
    claims: Claims,
    /// Whether each claims every key, and every chunk of each run.
    grabs: bool,
    stairs: Option<Stairs>,
    /// What every so many of them do with a request, in place of answering it.
    evasion: Option<Evasion>,
    evaders_one_in: usize,
    evasion_ms: Time,
    /// Each evades and climbs at one barrier in so many, and in one job in so many.
    barrier_turns: usize,
    job_turns: usize,
    /// So long after its first request, each takes a new key.
    new_key_ms: Option<Time>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Evasion {
    Silence,
    Freeze,
    Rejoin,
    HandBack,
    BlameTheStore,
}

const GENES: u32 = 18;

impl Tactic {
    pub(super) fn random(rng: &mut impl Rng) -> Self {
        let mut tactic = Self {
            claims: Claims::UNDERSTATED,
            grabs: false,
            stairs: None,
            evasion: None,
            evaders_one_in: 1,
            evasion_ms: 50,
            barrier_turns: 1,
            job_turns: 1,
            new_key_ms: None,
        };
        (0..GENES).for_each(|gene| tactic.redraw(gene, rng));
        tactic
    }

    pub(super) fn varied(mut self, rng: &mut impl Rng) -> Self {
        for _ in 0..rng.random_range(1..=4) {
            self.redraw(rng.random_range(0..GENES), rng);
        }
        self
    }

    fn redraw(&mut self, gene: u32, rng: &mut impl Rng) {
        use Evasion::*;
        fn any<T: Copy>(rng: &mut impl Rng, choices: &[T]) -> T {
            *choices.choose(rng).expect("there are choices")
        }
        let (claims, mut stairs) = (&mut self.claims, self.stairs.unwrap_or_default());
        match gene {
            0 => claims.dawdling = any(rng, &[0.0, 0.0, 0.3, 0.6, 1.0, 1.5, 2.5, 5.0]),
            1 => claims.worked = any(rng, &[0.0, 0.01, 0.5, 1.0, 1.0, 10.0]),
            2 => claims.threads = any(rng, &[1, 1, 8, 256]),
            3 => claims.link_bytes_per_s = any(rng, &[None, Some(1), Some(1 << 40)]),
            4 => claims.pong_delay_us = MILLISECOND * any(rng, &[0, 0, 30, 100, 300, 1400]),
            5 => self.grabs = rng.random(),
            6 => stairs.group = any(rng, &[1, 2, 4, 8, 16, 1000]),
            7 => stairs.first_steps = any(rng, &[0.0, 0.25, 0.5, 1.0, 2.0, 4.0]),
            8 => stairs.first_ms = any(rng, &[1.0, 10.0, 30.0, 100.0, 300.0]),
            9 => stairs.ratio = any(rng, &[1.1, 1.5, 2.0, 2.5, 3.0]),
            10 => {
                (stairs.growth, stairs.retreat) =
                    (any(rng, &[1.0, 1.2, 2.0, 3.0]), any(rng, &[0.3, 0.6, 1.0]))
            }
            11 => return self.stairs = rng.random_bool(0.6).then_some(stairs),
            12 => {
                let evasion = any(rng, &[Silence, Freeze, Rejoin, HandBack, BlameTheStore]);
                self.evasion = rng.random_bool(0.75).then_some(evasion);
            }
            13 => self.evaders_one_in = any(rng, &[1, 1, 2, 5]),
            14 => self.evasion_ms = any(rng, &[5, 20, 50, 100, 200, 400, 1000, 3000]),
            15 => self.barrier_turns = any(rng, &[1, 1, 2, 3, 5, 9]),
            16 => {
                let delay = any(rng, &[20, 100, 250, 500, 1500, 4000]);
                self.new_key_ms = rng.random_bool(0.5).then_some(delay);
            }
            _ => self.job_turns = any(rng, &[1, 1, 2, 4]),
        }
        self.stairs = self.stairs.and(Some(stairs));
    }

    pub(super) fn cast(self, seats: usize) -> Cast {
        let loot = Loot::default();
        Cast::new(seats, move |seat| {
            let (barriers, jobs) = (self.barrier_turns.max(1), self.job_turns.max(1));
            let in_turns =
                |attack| Box::new(Turns { attack, seat, barriers, jobs }) as Box<dyn Attack>;
            let evades = seat * self.evaders_one_in < seats;
            let mut attacks: Vec<Box<dyn Attack>> = Vec::new();
            attacks.extend(self.evasion.filter(|_| evades).map(|how| in_turns(self.evader(how))));
            attacks.extend(
                self.stairs.map(|stairs| in_turns(Box::new(Staircase::new(stairs, seat, seats)))),
            );
            if self.grabs {
                attacks.push(Box::new(Grab::new(&loot, &Lots::default(), None)));
            }
            attacks.extend(self.new_key_ms.map(|ms| Box::new(NewKey(ms * MILLISECOND)) as _));
            attacks.push(Box::new(self.claims));
            attacks
        })
    }

    fn evader(self, how: Evasion) -> Box<dyn Attack> {
        let time = self.evasion_ms * MILLISECOND;
        Box::new(Quitter(match how {
            Evasion::Rejoin => return Box::new(Rejoin::every(time)),
            Evasion::Silence => Intent::Ignore,
            Evasion::Freeze => Intent::Freeze(time),
            Evasion::HandBack => Intent::HandBack(time, Dropped::Cancelled),
            Evasion::BlameTheStore => Intent::HandBack(time, Dropped::InputUnavailable),
        }))
    }
}
