//! The coordinator's side of a proof: it adds the chunks' answers, draws the challenges, and does
//! by itself the few rounds that bind the chunk's number.

use std::sync::Arc;

use ark_bn254::G1Projective;
use ark_ec::CurveGroup;
use ark_ff::{AdditiveGroup, Field};
use shardproof_verifier::opening::mix_values;
use shardproof_verifier::{COLUMNS, Fr, G1Affine, NODES, Proof, Transcript, VerifyingKey, Wiring};

use crate::commitment::{CombiningKey, Opened, Opener};
use crate::grid::{self, Grid};
use crate::sum_check::Rounds;
use crate::table::Table;
use crate::{Answer, CutKey, Plan, Query, Schedule};

/// A proof in the making, waiting at a barrier. It is a value: keep a copy to rewind to.
#[derive(Clone)]
pub struct Combiner {
    cut: Arc<Cut>,
    transcript: Transcript,
    barrier: usize,
    query: Query,
    alpha: Fr,
    z: Vec<Fr>,
    r: Vec<Fr>,
    grids_done: usize,
    wires: [G1Affine; 3],
    helper: G1Affine,
    rounds: Vec<[Fr; NODES]>,
    evals: [Fr; COLUMNS],
    /// From the end of the sum-check on.
    opener: Option<Opener>,
}

struct Cut {
    log_chunk: usize,
    chunks: usize,
    combining: CombiningKey,
    schedule: Schedule,
}

/// What follows a barrier.
#[derive(Clone)]
#[allow(clippy::large_enum_variant, reason = "both hold a proof")]
pub enum Progress {
    Next(Combiner),
    /// Not verified yet: any answer may have been a lie.
    Done(Proof),
}

impl Combiner {
    /// The plan must be for this key.
    pub fn new(key: Arc<CutKey>, public: Vec<Fr>, plan: &Plan) -> Self {
        let schedule = plan.outline().schedule.clone();
        Self::start(&key.verifying, key.combining.clone(), key.chunks.len(), &public, schedule)
    }

    /// The first `chunks` of the cut hold gates.
    pub(crate) fn start(
        key: &VerifyingKey,
        combining: CombiningKey,
        chunks: usize,
        public: &[Fr],
        schedule: Schedule,
    ) -> Self {
        let log_chunk = combining.log_chunk();
        assert!(schedule.fits(log_chunk), "{schedule:?} is not for chunks of 2^{log_chunk}");
        Self {
            cut: Arc::new(Cut { log_chunk: log_chunk.into(), chunks, combining, schedule }),
            transcript: Transcript::new(key, public),
            barrier: 0,
            query: Query::Wires,
            alpha: Fr::ZERO,
            z: Vec::new(),
            r: Vec::new(),
            grids_done: 0,
            wires: Default::default(),
            helper: Default::default(),
            rounds: Vec::new(),
            evals: Default::default(),
            opener: None,
        }
    }

    /// Its place among the [plan's barriers](Plan::barriers).
    pub fn barrier(&self) -> usize {
        self.barrier
    }

    /// What every chunk is asked at this barrier.
    pub fn query(&self) -> &Query {
        &self.query
    }

    /// Takes one answer for each chunk that holds gates, in order. Each must have the shape that
    /// [`Answer::from_bytes`] accepts for the query, and none may be a refusal.
    pub fn absorb(&self, answers: &[Answer]) -> Progress {
        assert_eq!(answers.len(), self.cut.chunks, "one answer for each chunk");
        let mut next = Self { barrier: self.barrier + 1, ..self.clone() };
        next.query = match self.query {
            Query::Wires => {
                let sums = add_points(answers, 3);
                next.wires.copy_from_slice(&sums);
                Query::Helper { wiring: next.transcript.wires(&next.wires) }
            }
            Query::Helper { wiring } => {
                next.helper = add_points(answers, 1)[0];
                (next.alpha, next.z) = next.transcript.helper(&next.helper);
                next.sum_check_query(wiring)
            }
            Query::Rounds { wiring, width, .. } => {
                let zeros = vec![Fr::ZERO; grid::length(width.into())];
                next.play(
                    &answers.iter().map(Answer::scalars).fold(zeros, grid::add),
                    width.into(),
                );
                next.grids_done += 1;
                next.sum_check_query(wiring)
            }
            Query::Table { wiring, .. } => {
                let rows = answers.iter().flat_map(|answer| answer.scalars().as_chunks().0);
                next.finish_sum_check(wiring, Table(rows.copied().collect()))
            }
            Query::Open { wiring, ref r, lambda, .. } => {
                let shares: Vec<_> = answers.iter().filter_map(Answer::share).collect();
                match self.opener.as_ref().expect("the sum-check has ended").absorb(&shares) {
                    Opened::Next(opener) => Query::Open {
                        wiring,
                        r: r.clone(),
                        lambda,
                        stage: next.opener.insert(opener).stage(),
                    },
                    Opened::Done(opening) => {
                        let Self { wires, helper, rounds, evals, .. } = next;
                        return Progress::Done(Proof { wires, helper, rounds, evals, opening });
                    }
                }
            }
        };
        Progress::Next(next)
    }

    fn sum_check_query(&self, wiring: Wiring) -> Query {
        let r = self.r.clone();
        match self.cut.schedule.0.get(self.grids_done) {
            Some(&width) => {
                Query::Rounds { wiring, alpha: self.alpha, z: self.z.clone(), r, width }
            }
            None => Query::Table { wiring, r },
        }
    }

    /// Plays the rounds that a grid holds.
    fn play(&mut self, values: &[Fr], width: usize) {
        let mut grid = Grid::new(values, self.alpha, &self.z, &self.r, width);
        for _ in 0..width {
            let round = grid.round();
            let challenge = self.transcript.round(&round);
            grid.bind(challenge);
            self.rounds.push(round);
            self.r.push(challenge);
        }
    }

    /// Plays rounds on the table until `end` variables are bound.
    fn play_table(&mut self, wiring: &Wiring, table: &mut Table, end: usize) {
        for variable in self.r.len()..end {
            let (alpha, z) = (self.alpha, &self.z[variable + 1..]);
            self.play(&Rounds { wiring, alpha, width: 1, z, scale: Fr::ONE }.grid(&table.0[..]), 1);
            table.bind(&self.r[variable..]);
        }
    }

    fn finish_sum_check(&mut self, wiring: Wiring, mut table: Table) -> Query {
        self.play_table(&wiring, &mut table, self.cut.log_chunk);
        let chunks: Vec<[Fr; COLUMNS]> = table.rows(self.cut.chunks);
        self.play_table(&wiring, &mut table, self.z.len());
        self.evals = table.rows(1)[0];
        let lambda = self.transcript.evals(&self.evals);

        let mixed = chunks.iter().map(|row| mix_values(row, lambda)).collect();
        let opener = Opener::new(&self.cut.combining, self.transcript.clone(), &self.r, mixed);
        let stage = self.opener.insert(opener).stage();
        Query::Open { wiring, r: self.r[..self.cut.log_chunk].to_vec(), lambda, stage }
    }
}

fn add_points(answers: &[Answer], count: usize) -> Vec<G1Affine> {
    let sum = |index| answers.iter().map(|answer| answer.points()[index]).sum();
    G1Projective::normalize_batch(&(0..count).map(sum).collect::<Vec<_>>())
}
