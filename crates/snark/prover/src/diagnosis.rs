//! Which chunks of a failed proof must be replayed. Only replay convicts, and it costs as much as
//! proving, so each chunk first gets the cheapest test that could clear it.

use shardproof_verifier::{Argument, Fr, public_reads};

use crate::localize::{Check, check_answers, has_true_columns};
use crate::{Answer, Array, Chunk, CutKey, Footprint, InputKind, Place, Query, Refusal, RowSize};

/// Each barrier's query, with every chunk's answer.
pub type History = Vec<(Query, Vec<Answer>)>;

/// Examine all chunks of one pass, and stop after the first pass in which replay finds a lie. If
/// none does, the workers are honest and the witness is inconsistent.
pub struct Diagnosis {
    /// In each, the chunks that take longest come first.
    pub passes: Vec<Vec<(u32, Examination)>>,
}

/// What is left to do for one chunk.
pub enum Examination {
    /// Its answers do not fit each other. Replay it.
    Replay(Check),
    /// Replay it, from the first barrier, unless it passes.
    Test(Box<Test>),
}

/// A comparison of one of a chunk's answers with its true inputs. It takes no MSM.
pub struct Test {
    place: Place,
    row: RowSize,
    query: Query,
    answer: Answer,
    scope: Scope,
}

#[derive(Clone, Copy)]
enum Scope {
    Columns,
    WholeAnswer,
    HelperSums,
}

/// Runs the checks that need no chunk's inputs, on the whole history of an attempt.
pub fn diagnose(key: &CutKey, array: Array, mut history: History) -> Diagnosis {
    let row = RowSize::new(&key.verifying.relation, array.layout());
    let failed = check_answers(key, array, &history);
    let tests = |(query, answers): (Query, Vec<Answer>), scope| {
        (0..).zip(answers).map(move |(chunk, answer)| {
            let (place, query) = (array.place(chunk), query.clone());
            (chunk, Examination::Test(Box::new(Test { place, row, query, answer, scope })))
        })
    };
    // If each chunk is consistent, it is their sums of the helper columns that do not cancel.
    // The job does not fail on the workers' word for that, so the round after is computed again.
    let after = history.windows(2).find(|pair| matches!(pair[0].0, Query::Helper { .. }));
    let sums = tests(after.expect("the history is whole")[1].clone(), Scope::WholeAnswer).collect();

    let table = history.swap_remove(history.len() - 1 - key.scheme().steps().len());
    let mut first: Vec<_> = tests(table, Scope::Columns)
        .zip(failed)
        .map(|((chunk, test), failed)| (chunk, failed.map_or(test, Examination::Replay)))
        .collect();
    first.sort_by_key(|(_, examination)| matches!(examination, Examination::Test(_)));
    Diagnosis { passes: vec![first, sums] }
}

/// Whether the helper sums that the chunks claim add up to what the public inputs call for. If they
/// do, and each chunk passes its checks, then every helper column is the true one where the lanes
/// are folded. Its commitment may still have other terms, which only its own opening can account for.
pub fn helper_sums_cancel(
    key: &CutKey,
    array: Array,
    public: &[Fr],
    query: &Query,
    answers: &[Answer],
) -> bool {
    let (layout, &Query::Helper { wiring, ref rho }) = (array.layout(), query) else {
        return false;
    };
    let total = |helper| answers.iter().map(|answer| answer.scalars()[helper]).sum();
    let sums: Vec<Fr> = (0..layout.helpers().len()).map(total).collect();
    let reads = public_reads(&wiring, array.stacking(), rho, public, key.verifying.public_inputs);
    // The balance is linear in α, so two values test the wiring and the lookups apart.
    [0, 1].map(Fr::from).into_iter().all(|alpha| {
        let argument = Argument { relation: &key.verifying.relation, layout, wiring, alpha };
        Some(-argument.balance(&sums, Fr::from)) == reads
    })
}

impl Test {
    /// Of the sums in this answer to the query for the helpers.
    pub fn of_sums(key: &CutKey, array: Array, chunk: u32, query: Query, answer: Answer) -> Self {
        let row = RowSize::new(&key.verifying.relation, array.layout());
        Self { place: array.place(chunk), row, query, answer, scope: Scope::HelperSums }
    }

    /// Whoever answers this again, and agrees, has done the test.
    pub fn query(&self) -> &Query {
        &self.query
    }

    /// What it reads and the memory that it takes.
    pub fn footprint(&self) -> Footprint {
        let size = [self.place.log_chunk, self.place.log_lanes()];
        match self.scope {
            Scope::Columns => Footprint::evaluation(size, self.row),
            Scope::WholeAnswer => Footprint::replay(size, self.row, self.query.reads()),
            Scope::HelperSums => Footprint::replay(size, self.row, InputKind::OF_CHUNK),
        }
    }

    /// `inputs` are the chunk's true inputs of the kinds that the footprint reads, in order.
    /// A refusal is their fault, and no worker's.
    pub fn passes<'a>(
        &self,
        inputs: impl IntoIterator<Item = (InputKind, &'a [u8])>,
    ) -> Result<bool, Refusal> {
        let mut truth = Chunk::from_inputs(self.place, inputs)?;
        Ok(match self.scope {
            Scope::Columns => has_true_columns(&self.query, &self.answer, &mut truth),
            Scope::WholeAnswer => truth.answer(&self.query, None) == self.answer,
            Scope::HelperSums => self.sums_of(&mut truth)? == self.answer.scalars(),
        })
    }

    /// The answer of a test [of sums](Self::of_sums), with the true ones. It takes the same `inputs`.
    pub fn with_true_sums<'a>(
        &self,
        inputs: impl IntoIterator<Item = (InputKind, &'a [u8])>,
    ) -> Result<Answer, Refusal> {
        let sums = self.sums_of(&mut Chunk::from_inputs(self.place, inputs)?)?;
        Ok(Answer::Helper { commitments: self.answer.points().into(), sums })
    }

    fn sums_of(&self, truth: &mut Chunk) -> Result<Vec<Fr>, Refusal> {
        let Query::Helper { wiring, rho } = &self.query else {
            return Err(Refusal::MalformedQuery);
        };
        Ok(truth.helpers(wiring, rho)?.iter().map(|column| column.iter().sum()).collect())
    }
}
