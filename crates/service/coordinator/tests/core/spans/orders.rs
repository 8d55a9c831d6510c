//! Every order of the events of a [`World`], with a crash after every commit.

use std::collections::{BTreeMap, HashMap};
use std::sync::Mutex;

use rayon::prelude::*;
use shardproof_protocol::api::SpanMode;

use super::world::{BATCHES, Durable, Event, Event::*, World, ranges};

/// Only the `steered` batches are cancelled and skipped.
fn usual_events(steered: &[u64]) -> impl Iterator<Item = Event> {
    let own = (0..BATCHES).flat_map(|it| [Send((it, false)), Prove(it)]);
    let steering = steered.iter().flat_map(|&it| [Cancel(it), Skip(it)]);
    let modes = [SpanMode::Both, SpanMode::Only].map(|mode| Set(mode, None));
    let rest = [Send((1, true)), Copied, ProveSpan, FailSpan, Tick];
    own.chain(steering).chain(modes).chain(ranges().map(Ask)).chain(rest)
}

/// Nothing fails, and spans have several batches.
fn few_events() -> impl Iterator<Item = Event> {
    let is_rare =
        |it: &Event| matches!(it, FailSpan | Tick | Set(SpanMode::Both, _) | Send((1, true)));
    usual_events(&[]).filter(move |it| !is_rare(it))
}

const ARCHIVING: [Event; 3] = [Archive(false), Archive(true), Look];
const DELETIONS: [Event; 3] = [Delete(1), Delete(2), Delete(3)];

/// What a leader finds, and what then happens in its term.
#[derive(Clone)]
struct State {
    found: Durable,
    /// Only a copy does not outlast a term, so these are the events since one began.
    events: Vec<Event>,
    /// How it came about.
    story: String,
    /// Whether any event follows it.
    goes_on: bool,
}

impl State {
    fn world(&self) -> World {
        let mut world = World::elect(self.found.clone(), self.story.len() as u64);
        self.events.iter().for_each(|&event| _ = world.happen(event));
        world
    }
}

/// States are known by their outlines.
#[derive(Default)]
struct Search {
    events: Vec<Event>,
    /// The most events from the first rewind or deletion on, which may be further rewinds. Each generation
    /// multiplies the states, and the second law goes on from each to the end.
    most_since_rewind: usize,
    /// For each state, those that lead to it.
    ways: Mutex<HashMap<u64, Vec<u64>>>,
    /// For each store that a leader has found, the state that it made of that.
    recoveries: Mutex<HashMap<u64, u64>>,
    queue: Mutex<Vec<(u64, State)>>,
}

impl Search {
    /// No event follows once so many spans are skipped.
    const MOST_SKIPPED: usize = 2;

    fn new(events: impl Iterator<Item = Event>) -> Self {
        Self::with_rewinds(0, events)
    }

    fn with_rewinds(most_since_rewind: usize, events: impl Iterator<Item = Event>) -> Self {
        let events =
            events.chain((0..BATCHES).map(Rewind).filter(|_| most_since_rewind > 0)).collect();
        let search = Self { events, most_since_rewind, ..Self::default() };
        search.recover(0, Durable::first(), String::new());
        search
    }

    fn states(&self) -> usize {
        self.ways.lock().unwrap().len()
    }

    /// Until no new state is left. `keep` is given each.
    fn run(&self, mut keep: impl FnMut(Vec<(u64, State)>)) {
        loop {
            let next = std::mem::take(&mut *self.queue.lock().unwrap());
            if next.is_empty() {
                return;
            }
            next.par_iter()
                .filter(|it| it.1.goes_on)
                .for_each(|(outline, state)| self.visit(*outline, state));
            keep(next);
        }
    }

    fn visit(&self, outline: u64, state: &State) {
        let mut world = state.world();
        let before = world.durable.clone();
        for &event in &self.events {
            if !world.happen(event) {
                continue;
            }
            let (story, crashes) = (format!("{} {event:?}", state.story), world.crashes(&before));
            let (found, events) = match world.copy() {
                Some(_) => (state.found.clone(), [&state.events[..], &[event]].concat()),
                None => (world.durable.clone(), Vec::new()),
            };
            self.reach(
                outline,
                world,
                State { found, events, story: story.clone(), goes_on: true },
            );
            for (at, left) in (1..).zip(crashes) {
                self.recover(outline, left, format!("{story} crash after commit {at}"));
            }
            world = state.world();
        }
    }

    fn recover(&self, from: u64, found: Durable, story: String) {
        let store = found.outline();
        let known = self.recoveries.lock().unwrap().get(&store).copied();
        if let Some(outline) = known {
            self.is_first_way(from, outline);
        } else {
            let state = State { found, events: Vec::new(), story, goes_on: true };
            let outline = self.reach(from, state.world(), state);
            self.recoveries.lock().unwrap().insert(store, outline);
        }
    }

    /// Checks the laws, if the state is new.
    fn reach(&self, from: u64, world: World, state: State) -> u64 {
        let outline = world.outline();
        if self.is_first_way(from, outline) {
            let goes_on = world.skipped_spans() < Self::MOST_SKIPPED
                && world.durable.since_rewind < self.most_since_rewind.max(1);
            world.check_laws().unwrap_or_else(|why| panic!("after{}: {why}", state.story));
            self.queue.lock().unwrap().push((outline, State { goes_on, ..state }));
        }
        outline
    }

    fn is_first_way(&self, from: u64, to: u64) -> bool {
        let mut all = self.ways.lock().unwrap();
        all.entry(to).or_default().push(from);
        all[&to].len() == 1
    }

    /// Takes each of these states as a backup, beside each archive that can follow it.
    fn restore(&self, states: &BTreeMap<u64, State>) {
        let (mut pairs, ways) = (BTreeMap::new(), self.ways.lock().unwrap().clone());
        for (&outline, later) in states {
            let (archive, mut earlier) = (later.world().durable.archived(), vec![outline]);
            while let Some(backup) = earlier.pop() {
                if backup != 0 && pairs.insert((backup, archive), later).is_none() {
                    earlier.extend(&ways[&backup]);
                }
            }
        }
        pairs.into_par_iter().for_each(|((backup, _), later)| {
            let backup = &states[&backup];
            let restored = backup.world().durable.restored_beside(&later.world().durable);
            self.recover(
                0,
                restored,
                format!("{} restored beside [{}]", backup.story, later.story),
            );
        });
    }
}

#[test]
fn both_laws_hold_in_every_order() {
    let from = [0, 2].map(|from| Set(SpanMode::Both, Some(from)));
    let search =
        Search::new(usual_events(&[0, 1, 2]).chain(from).chain([Set(SpanMode::Off, None)]));
    search.run(drop);
    println!("{} states", search.states());
    assert!(search.states() > 90_000, "only {} states were reached", search.states());
}

#[test]
fn so_they_do_with_an_archive_and_after_a_restore_of_any_earlier_state() {
    check_restores(Search::new(usual_events(&[1]).chain(ARCHIVING)));
}

#[test]
fn so_they_do_after_a_rewind_of_any_state_to_any_batch_and_any_next_event() {
    let search = Search::with_rewinds(2, usual_events(&[1]));
    search.run(drop);
    println!("{} states", search.states());
    assert!(search.states() > 10_000, "only {} states were reached", search.states());
}

#[test]
fn and_after_a_rewind_with_an_archive_and_a_restore() {
    check_restores(Search::with_rewinds(2, few_events().chain(ARCHIVING)));
}

#[test]
fn so_they_do_after_a_deletion_before_or_after_any_event_or_rewind() {
    let events = usual_events(&[1]).filter(|it| !matches!(it, FailSpan | Send((1, true))));
    let search = Search::with_rewinds(2, events.chain(DELETIONS).chain([Set(SpanMode::Off, None)]));
    let mut deletions = 0;
    search.run(|some| deletions += some.iter().filter(|it| it.1.story.contains("Delete")).count());
    println!("{} states, {deletions} of them after a deletion", search.states());
    assert!(deletions > 1000, "only {deletions} states came after a deletion");
}

#[test]
fn and_after_a_deletion_with_an_archive_and_a_restore() {
    let search = Search::new(few_events().chain(ARCHIVING).chain(DELETIONS));
    check_restores(Search { most_since_rewind: 2, ..search });
}

fn check_restores(search: Search) {
    let mut states = BTreeMap::new();
    search.run(|some| states.extend(some));
    search.restore(&states);
    search.run(drop);
    let [before, after] = [states.len(), search.states() - states.len()];
    println!("{before} states before a restore, and {after} after one");
    assert!(before.min(after) > 1000, "only {before} and {after} states were reached");
}
