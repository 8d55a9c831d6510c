//! A search for the tactic that makes the slowest job slowest: random tactics first, and then
//! variations of the worst so far. What it finds is a lower bound on the worst case.

use std::fmt;

use rand::{SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use serde::Serialize;

use super::{Figures, Scenario, Settings, Table, Tactic, report::Row, simulate};

const GENERATION: usize = 16;
const PARENTS: usize = 5;

/// The worst first.
#[derive(Serialize)]
pub struct Worst(pub Vec<(Tactic, Figures)>);

pub fn search(runs: usize, mut first: Option<Tactic>, settings: &Settings) -> Worst {
    let (mut rng, mut worst) =
        (ChaCha8Rng::seed_from_u64(settings.seed), Vec::<(Tactic, Figures)>::new());
    for done in (0..runs).step_by(GENERATION) {
        let mut draw = |_| match (first.take(), worst.choose(&mut rng).filter(|_| 3 * done >= runs))
        {
            (Some(given), _) => given,
            (None, Some((parent, _))) => parent.varied(&mut rng),
            (None, None) => Tactic::random(&mut rng),
        };
        let tactics: Vec<_> = (0..GENERATION.min(runs - done)).map(&mut draw).collect();
        let run =
            |tactic: Tactic| (tactic, simulate(tactic.cast(settings.seats(1.0 / 3.0)), settings));
        worst.par_extend(tactics.into_par_iter().with_max_len(1).map(run));
        worst.sort_by(|(_, a), (_, b)| b.slowest_s.total_cmp(&a.slowest_s));
        worst.dedup_by(|(_, a), (_, b)| a.each_job_s == b.each_job_s);
        worst.truncate(PARENTS);
    }
    Worst(worst)
}

impl fmt::Display for Worst {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let row = |(rank, (_, figures)): (usize, &(Tactic, Figures))| Row {
            scenario: format!("tactic {}", rank + 1),
            meets_target: Scenario::Staircase.meets_target(figures),
            figures: figures.clone(),
        };
        write!(f, "{}", Table(self.0.iter().enumerate().map(row).collect()))?;
        let mut tactics = (1..).zip(&self.0);
        tactics.try_for_each(|(rank, (tactic, _))| {
            write!(f, "\n{rank}: {}", serde_json::json!(tactic))
        })
    }
}
