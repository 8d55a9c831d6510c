//! Where the jobs' time went, from the workers' traces. docs/benchmark.md explains the table.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;
use shardproof_prover::Step;

use crate::bench::Sample;
use crate::tape::{Note, Stage, Waits};

/// The parts of the time from a barrier's first request until one of its replies. A request is asked
/// for late if its slices or its leader are, or if it is a hedge.
const CAUSES: [&str; 6] = ["asked late", "inputs", "queue", "computing", "distance", "straggling"];

/// A job without a failed attempt. Times are in seconds since 1970.
pub struct Traced<'a> {
    pub due: f64,
    pub fetched: f64,
    pub notes: &'a [Note],
}

/// Times are in seconds. Those of phases are means over the jobs, so they add up.
#[derive(Default, Serialize)]
pub struct Phases {
    pub rows: Vec<Row>,
    /// Each wait from a barrier's last reply until the next one's first request: the median and 99%.
    pub between_barriers: [f64; 2],
    /// What the quickest 90% of each barrier's workers spent their time on.
    pub shares: BTreeMap<&'static str, f64>,
    /// Why last replies came after the median one, as shares of that delay.
    pub why_last: BTreeMap<&'static str, f64>,
}

/// All the barriers of one step, or a phase without workers.
#[derive(Clone, Default, Serialize)]
pub struct Row {
    pub phase: String,
    pub barriers: usize,
    pub limit: f64,
    /// From each barrier's first request until half of its chunks were answered, 90%, and all.
    pub finished: [f64; 3],
    /// Until all, in the slowest 1% of the jobs.
    pub slowest: f64,
    /// One request: the median and 99%.
    pub request: [f64; 2],
}

/// Each chunk's first reply, in the order in which they came.
struct Barrier<'a> {
    step: Step,
    start: f64,
    replies: Vec<&'a Note>,
}

impl<'a> Barrier<'a> {
    fn all(notes: &'a [Note]) -> Vec<Self> {
        let mut stages = BTreeMap::<Stage, Vec<&Note>>::new();
        notes.iter().for_each(|note| stages.entry(note.stage).or_default().push(note));
        let barrier = |(Stage(step, ..), mut replies): (Stage, Vec<&'a Note>)| {
            let start = replies.iter().map(|it| it.asked).fold(f64::INFINITY, f64::min);
            replies
                .sort_by(|a, b| a.chunk.cmp(&b.chunk).then(a.answered().total_cmp(&b.answered())));
            replies.dedup_by_key(|it| it.chunk);
            replies.sort_by(|a, b| a.answered().total_cmp(&b.answered()));
            Self { step, start, replies }
        };
        let mut all = Vec::from_iter(stages.into_iter().map(barrier));
        all.sort_by(|a, b| a.start.total_cmp(&b.start));
        all
    }

    fn first(&self, percent: usize) -> &[&'a Note] {
        &self.replies[..(self.replies.len() * percent).div_ceil(100)]
    }

    fn reply(&self, percent: usize) -> &'a Note {
        self.first(percent).last().expect("a barrier has a reply")
    }

    /// In the order of [`CAUSES`].
    fn parts(&self, reply: &Note) -> [f64; 6] {
        let Waits { inputs, queue, computing, distance, straggling } = reply.waits;
        [(reply.asked - self.start) as f32, inputs, queue, computing, distance, straggling]
            .map(f64::from)
    }
}

impl Phases {
    /// `limits` has the least that each barrier could take.
    pub fn of(mut jobs: Vec<Traced>, limits: &BTreeMap<Stage, f64>) -> Self {
        jobs.retain(|job| !job.notes.is_empty());
        jobs.sort_by(|a, b| (b.fetched - b.due).total_cmp(&(a.fetched - a.due)));
        let (count, slowest) = (jobs.len() as f64, jobs.len().div_ceil(100));
        let row = |phase: &str| Row { phase: phase.into(), ..Row::default() };
        let [mut before, mut between, mut after] = ["before", "between", "after"].map(row);
        let mut steps = BTreeMap::<Step, (Row, Vec<f64>)>::new();
        let (mut gaps, mut shares, mut why_last) = (Vec::new(), BTreeMap::new(), BTreeMap::new());
        for (rank, job) in jobs.iter().enumerate() {
            let add = |row: &mut Row, finished: [f64; 3]| {
                row.finished.iter_mut().zip(finished).for_each(|(mean, own)| *mean += own / count);
                row.slowest += if rank < slowest { finished[2] / slowest as f64 } else { 0.0 };
            };
            let barriers = Barrier::all(job.notes);
            add(&mut before, [barriers[0].start - job.due; 3]);
            add(&mut after, [job.fetched - barriers[barriers.len() - 1].reply(100).answered(); 3]);
            for pair in barriers.windows(2) {
                let gap = pair[1].start - pair[0].reply(100).answered();
                add(&mut between, [gap; 3]);
                *shares.entry("between barriers").or_default() += gap;
                gaps.push(gap);
            }
            for barrier in &barriers {
                let new = || (row(&barrier.step.to_string()), Vec::new());
                let (row, requests) = steps.entry(barrier.step).or_insert_with(new);
                add(row, [50, 90, 100].map(|it| barrier.reply(it).answered() - barrier.start));
                requests.extend(barrier.replies.iter().map(|it| it.took()));
                let (quick, cut) = (barrier.first(90), barrier.reply(90).answered());
                for reply in quick {
                    let done = ("other workers", cut - reply.answered());
                    for (cause, took) in CAUSES.into_iter().zip(barrier.parts(reply)).chain([done])
                    {
                        *shares.entry(cause).or_default() += took / quick.len() as f64;
                    }
                }
                let [usual, last] = [50, 100].map(|it| barrier.parts(barrier.reply(it)));
                for (at, cause) in CAUSES.into_iter().enumerate() {
                    *why_last.entry(cause).or_default() += last[at] - usual[at];
                }
            }
        }
        let steps = steps.into_iter().map(|(step, (row, requests))| {
            let own = || limits.iter().filter(|(stage, _)| stage.0 == step).map(|(_, limit)| limit);
            Row { barriers: own().count(), limit: own().sum(), request: typical(requests), ..row }
        });
        Self {
            rows: [before].into_iter().chain(steps).chain([between, after]).collect(),
            between_barriers: typical(gaps),
            shares: as_shares(shares),
            why_last: as_shares(why_last),
        }
    }
}

/// The median and 99%.
pub fn typical(values: Vec<f64>) -> [f64; 2] {
    Sample::new(values).map_or([0.0; 2], |it| [it.median(), it.p99()])
}

fn as_shares(mut parts: BTreeMap<&'static str, f64>) -> BTreeMap<&'static str, f64> {
    let all = parts.values().sum::<f64>().max(f64::MIN_POSITIVE);
    parts.values_mut().for_each(|part| *part /= all);
    parts
}

impl fmt::Display for Phases {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut all = Row { phase: "all".into(), ..Row::default() };
        for row in &self.rows {
            (all.barriers, all.limit) = (all.barriers + row.barriers, all.limit + row.limit);
            all.finished.iter_mut().zip(row.finished).for_each(|(sum, own)| *sum += own);
            all.slowest += row.slowest;
        }
        writeln!(f, "ms      barriers limit  half   90%  last  slowest 1%  a request, 99%")?;
        for Row { phase, barriers, limit, finished, slowest, request } in
            self.rows.iter().chain([&all])
        {
            let [limit, slowest] = [limit, slowest].map(|it| it * 1e3);
            let ([half, most, last], [usual, rare]) =
                (finished.map(|it| it * 1e3), request.map(|it| it * 1e3));
            write!(
                f,
                "{phase:8}{barriers:8}{limit:6.0}{half:6.0}{most:6.0}{last:6.0}{slowest:12.0}"
            )?;
            if rare > 0.0 {
                write!(f, "{usual:10.0}{rare:6.0}")?;
            }
            writeln!(f)?;
        }
        let list = |parts: &BTreeMap<&str, f64>| {
            let mut parts = Vec::from_iter(parts.iter().filter(|(_, share)| share.abs() >= 0.005));
            parts.sort_by(|a, b| b.1.total_cmp(a.1));
            Vec::from_iter(
                parts.iter().map(|(cause, share)| format!("{cause} {:.0}%", **share * 100.0)),
            )
            .join(", ")
        };
        write!(f, "up to the 90%: {}\nwhy last: {}", list(&self.shares), list(&self.why_last))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn note(step: &str, chunk: u32, asked: f64, computing: f32, straggling: f32) -> Note {
        let waits = Waits { computing, straggling, ..Waits::default() };
        let note = json!({ "tenant": "t", "batch": 0, "chunk": chunk, "stage": [step, 0],
            "asked": asked, "waits": waits, "was_missing": false, "lag": 0 });
        serde_json::from_value(note).unwrap()
    }

    #[test]
    fn the_phases_add_up_and_an_overtaken_reply_does_not_count() {
        let notes = [
            note("wires", 0, 1.0, 1.0, 0.0),
            note("wires", 1, 1.0, 1.0, 8.0),
            note("wires", 1, 3.0, 1.0, 0.0),
            note("open", 0, 4.5, 1.0, 0.0),
            note("open", 1, 4.5, 1.0, 2.0),
        ];
        let limits = [(notes[0].stage, 0.75)].into();
        let phases = Phases::of(vec![Traced { due: 0.0, fetched: 8.0, notes: &notes }], &limits);
        let rows = phases
            .rows
            .iter()
            .map(|row| (&*row.phase, row.limit, row.finished[0], row.finished[2]));
        let expected = [
            ("before", 0.0, 1.0, 1.0),
            ("wires", 0.75, 1.0, 3.0),
            ("open", 0.0, 1.0, 3.0),
            ("between", 0.0, 0.5, 0.5),
            ("after", 0.0, 0.5, 0.5),
        ];
        assert_eq!(Vec::from_iter(rows), expected);
        assert_eq!((phases.why_last["asked late"], phases.why_last["straggling"]), (0.5, 0.5));
        assert_eq!(phases.shares["computing"], 2.0 / 6.5);
    }
}
