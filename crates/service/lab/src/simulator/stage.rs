//! The circuits and statements that all seeds share: real pairings, on circuits small enough for
//! many thousands of seeds.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use rand::Rng;
use rand::seq::IndexedRandom;
use shardproof_circuit::generate::{Generator, Kind};
use shardproof_prover::{Scheme, Setup, fixture::Fixture};
use tempfile::TempDir;

/// The generator's witnesses that each has.
const STATEMENTS: [&[u64]; 5] = [&[0], &[1], &[2], &[3, 0], &[4, 1, 4]];

/// Gates, the logarithm of the chunk size, and how often it is drawn. A chunk needs 2^7 rows for a
/// grid of two rounds and 2^9 for one of three, and those cost more.
const CIRCUITS: [(u64, u8, u32); 3] = [(22, 3, 17), (150, 7, 2), (530, 9, 1)];

/// With 32 slots: alone, in lanes, with a spare lane, in five groups of lanes, and two wide.
const STACKED_WITNESSES: [usize; 5] = [1, 2, 3, 17, 34];
const LOG_SLOTS: u8 = 5;

/// What every seed draws its circuit from.
pub struct Stage {
    circuits: Vec<(Arc<[Fixture]>, u32)>,
    pub(super) folder: TempDir,
    pub(super) cells: usize,
    pub(super) has_sequencer: bool,
}

impl Stage {
    /// Makes the setup, the keys and the witnesses.
    pub fn new(scheme: Scheme) -> Result<Self> {
        let statements = |(gates, log_chunk, weight)| {
            let alone = |number: &u64| {
                Fixture::generated_under(scheme, Kind::Random, gates, *number, log_chunk)
            };
            let statement = |all: &[u64]| all.iter().map(alone).reduce(Fixture::followed_by);
            (STATEMENTS.into_iter().flat_map(statement).collect(), weight)
        };
        Self::with(scheme, CIRCUITS.map(statements).into(), CIRCUITS[2].0)
    }

    /// The same for a service that has, or grows to, so many cells.
    pub fn with_cells(self, cells: u32) -> Self {
        Self { cells: cells as usize, ..self }
    }

    /// The same in one cell, with a further tenant that rewinds and deletes, and with no damage.
    pub fn with_sequencer(self) -> Self {
        Self { has_sequencer: true, cells: 1, ..self }
    }

    /// Like [`Self::new`], with keys that stack their witnesses.
    pub fn stacked() -> Result<Self> {
        let folder = TempDir::new()?;
        let statements = |(gates, log_chunk, weight)| {
            let generator = Generator::new(Kind::Random, gates, 1)?;
            let file = |name: u64| folder.path().join(format!("{gates}-{name}"));
            let all = (0..5).map(|number| generator.write_witness(number, file(number)));
            let all = all.collect::<Result<Vec<_>, _>>()?;
            let cut = Fixture::generated_stack(Kind::Random, gates, 1, LOG_SLOTS, log_chunk);
            let statement = |count| {
                let own = Vec::from_iter(all.iter().cycle().skip(count).take(count).cloned());
                cut.clone().with_witnesses(&own)
            };
            Ok((STACKED_WITNESSES.map(statement).into(), weight))
        };
        let circuits = CIRCUITS[..2].iter().copied().map(statements).collect::<Result<_>>()?;
        Self::with(Scheme::Powers, circuits, CIRCUITS[1].0 << LOG_SLOTS)
    }

    /// So many statements of one circuit.
    pub(super) fn of_one_circuit(
        scheme: Scheme,
        gates: u64,
        log_chunk: u8,
        statements: usize,
    ) -> Result<Self> {
        let first = Fixture::generated_under(scheme, Kind::Random, gates, 0, log_chunk);
        let generator = Generator::new(Kind::Random, gates, 1)?;
        let folder = TempDir::new()?;
        let witness =
            |number: u64| generator.write_witness(number, folder.path().join(number.to_string()));
        let statement = |number| Ok(first.clone().with_witness(&witness(number)?));
        Self::with(
            scheme,
            vec![((0..statements as u64).map(statement).collect::<Result<_>>()?, 1)],
            gates,
        )
    }

    fn with(scheme: Scheme, circuits: Vec<(Arc<[Fixture]>, u32)>, gates: u64) -> Result<Self> {
        let stage = Self { circuits, folder: TempDir::new()?, cells: 1, has_sequencer: false };
        Setup::insecure(scheme, stage.setup(), gates.next_power_of_two().ilog2() as u8, 1, |_| ())?;
        Ok(stage)
    }

    pub(super) fn setup(&self) -> PathBuf {
        self.folder.path().join("setup")
    }

    /// The statements of one circuit.
    pub(super) fn draw(&self, rng: &mut impl Rng) -> Arc<[Fixture]> {
        let drawn = self.circuits.choose_weighted(rng, |(_, weight)| *weight);
        drawn.expect("there are circuits").0.clone()
    }
}
