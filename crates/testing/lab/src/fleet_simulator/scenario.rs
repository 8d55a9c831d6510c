//! Who is in the fleet in each scenario, and what the service is held to.

use super::{
    Figures, Settings,
    attacks::{
        Attack, Cheater, Claims, Grab, Intent, Loot, Lots, Plots, Rejoin, Rotating, Spoiler,
        Staircase, Straggler,
    },
};
use crate::rogue::{RUNS_ASLEEP, Stairs};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    Clean,
    /// Every third worker has a third of the speed.
    Uneven,
    Straggler,
    Rotating,
    Churn,
    Cheater,
    Spoilers,
    Sleepers,
    Rejoin,
    Staircase,
    Understated,
    Grab,
    Market,
}

type Part = Box<dyn Fn(usize) -> Vec<Box<dyn Attack>>>;

pub struct Cast {
    /// Dealt to the seats in turn.
    speeds: &'static [f64],
    /// How many seats, from the first, attack.
    attackers: usize,
    /// What each identity in such a seat does.
    part: Part,
    pub has_churn: bool,
    pub is_market: bool,
}

impl Cast {
    pub fn new(attackers: usize, part: impl Fn(usize) -> Vec<Box<dyn Attack>> + 'static) -> Self {
        Self { speeds: &[1.0], attackers, part: Box::new(part), has_churn: false, is_market: false }
    }

    pub fn attacks(&self, seat: usize) -> bool {
        seat < self.attackers
    }

    /// The speed and the ways of a new worker.
    pub fn part(&self, seat: usize) -> (f64, Vec<Box<dyn Attack>>) {
        let attacks = if self.attacks(seat) { (self.part)(seat) } else { Vec::new() };
        (self.speeds[seat % self.speeds.len()], attacks)
    }
}

impl Settings {
    pub(super) fn seats(&self, usual_share: f64) -> usize {
        (self.workers as f64 * self.attackers.unwrap_or(usual_share)).round() as usize
    }
}

impl Scenario {
    pub(super) fn cast(self, settings: &Settings) -> Cast {
        const UNEVEN: &[f64] = &[1.0, 1.0, 1.0 / 3.0];
        let (all, third, fifth) =
            (settings.workers, settings.seats(1.0 / 3.0), settings.seats(0.2));
        let (lots, plots, loot) = (Lots::default(), Plots::default(), Loot::default());
        let honest = Cast::new(0, |_| Vec::new());
        match self {
            Self::Clean => honest,
            Self::Uneven => Cast { speeds: UNEVEN, ..honest },
            Self::Churn => Cast { has_churn: true, ..honest },
            Self::Straggler => Cast::new(all, move |_| vec![Box::new(Straggler::new(&lots))]),
            Self::Rotating => Cast::new(all, move |_| vec![Box::new(Rotating::new(&lots))]),
            Self::Cheater => Cast::new(all, move |_| vec![Box::new(Cheater::new(&lots))]),
            Self::Spoilers => Cast::new(fifth, move |_| vec![Box::new(Spoiler::new(&plots, 0))]),
            Self::Sleepers => {
                Cast::new(fifth, move |_| vec![Box::new(Spoiler::new(&plots, RUNS_ASLEEP))])
            }
            Self::Rejoin => Cast::new(third, |_| vec![Box::new(Rejoin::default())]),
            Self::Staircase => Cast::new(third, move |seat| {
                vec![Box::new(Staircase::new(Stairs::default(), seat, third))]
            }),
            Self::Understated => Cast::new(third, |_| vec![Box::new(Claims::UNDERSTATED)]),
            Self::Grab => {
                Cast::new(1, move |_| vec![Box::new(Grab::new(&loot, &lots, Some(Intent::Invent)))])
            }
            Self::Market => {
                let part = move |_| -> Vec<Box<dyn Attack>> {
                    vec![Box::new(Straggler::new(&lots)), Box::new(Cheater::new(&lots))]
                };
                Cast { speeds: UNEVEN, has_churn: true, is_market: true, ..Cast::new(all, part) }
            }
        }
    }

    /// The targets of docs/performance.md.
    pub fn meets_target(self, figures: &Figures) -> bool {
        let t = figures.clean_latency_s;
        let within = |times: f64, plus_s: f64| figures.slowest_s <= times * t + plus_s;
        figures.given_up == 0
            && match self {
                Self::Clean | Self::Uneven => within(1.3, 0.0),
                Self::Straggler => within(1.5, 1.0),
                Self::Rotating => within(2.0, 2.0),
                Self::Churn | Self::Cheater | Self::Grab => within(2.0, 1.0),
                Self::Spoilers => within(4.0, 2.0) && figures.median_s <= 2.5 * t,
                Self::Sleepers => within(6.0, 5.0),
                Self::Rejoin | Self::Staircase | Self::Understated => within(3.0, 2.0),
                Self::Market => figures.ideal_p99_s.is_some_and(|p99| figures.p99_s <= 1.5 * p99),
            }
    }
}
