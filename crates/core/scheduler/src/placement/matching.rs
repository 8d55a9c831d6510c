//! Which chunks make up each worker's share: those whose keys it has.

use alloc::{collections::VecDeque, vec::Vec};

use shardproof_accountable::Address;

use super::shares::Lane;
use crate::{fleet::Fleet, runs::Run, table::Table};

/// Chunks and lanes go by their numbers.
pub struct Matching<'a> {
    lanes: &'a [Lane<'a>],
    numbers: Table<Address, usize>,
    /// For each chunk, the lanes that have its keys.
    pub holders: Vec<Vec<usize>>,
    /// For each lane, its chunks.
    pub given: Vec<Vec<usize>>,
    /// For each lane that a search has reached, the lane that would pass it a chunk, and the chunk.
    /// A search that fails leaves its marks, since no later one could find room that way.
    reached: Vec<Option<(usize, usize)>>,
}

impl<'a> Matching<'a> {
    pub fn new(fleet: &Fleet, run: &Run, lanes: &'a [Lane<'a>]) -> Self {
        let numbers: Table<_, usize> = lanes.iter().map(|lane| lane.address).zip(0..).collect();
        let holders =
            run.workload.keys.chunks.iter().map(|keys| {
                fleet.holders(keys).filter_map(|it| numbers.get(&it).copied()).collect()
            });
        let (given, reached) = (vec![Vec::new(); lanes.len()], vec![None; lanes.len()]);
        Self { lanes, holders: holders.collect(), numbers, given, reached }
    }

    pub fn lane_of(&self, worker: Option<Address>) -> Option<usize> {
        self.numbers.get(&worker?).copied()
    }

    pub fn room(&self, lane: usize) -> usize {
        self.lanes[lane].quota.saturating_sub(self.given[lane].len())
    }

    /// Returns whether there was a lane.
    pub fn give(&mut self, chunk: usize, lane: Option<usize>) -> bool {
        lane.map(|lane| self.given[lane].push(chunk)).is_some()
    }

    /// Passes one of the lane's chunks to another holder of its keys. If that one is full, it passes
    /// on one of its own, and so on. Returns whether some such chain ends in a lane with room.
    pub fn pass_on(&mut self, first: usize) -> bool {
        if self.reached[first].is_some() {
            return false;
        }
        self.reached[first] = Some((first, 0));
        let (mut marked, mut queue) = (vec![first], VecDeque::from([first]));
        while let Some(lane) = queue.pop_front() {
            let before = marked.len();
            for &chunk in &self.given[lane] {
                for &next in &self.holders[chunk] {
                    let is_open = self.given[next].len() <= self.lanes[next].quota;
                    if is_open && self.reached[next].is_none() {
                        self.reached[next] = Some((lane, chunk));
                        marked.push(next);
                    }
                }
            }
            let ends = marked[before..].iter().copied().filter(|&it| self.room(it) > 0);
            let Some(mut to) = ends.max_by_key(|&it| self.room(it)) else {
                queue.extend(&marked[before..]);
                continue;
            };
            while let Some((from, chunk)) = self.reached[to].filter(|_| to != first) {
                self.given[from].retain(|&other| other != chunk);
                self.given[to].push(chunk);
                to = from;
            }
            marked.into_iter().for_each(|lane| self.reached[lane] = None);
            return true;
        }
        false
    }

    /// Each chunk that has been given, with its worker.
    pub fn homes(&self) -> Vec<(u32, Address)> {
        let given = self.given.iter().zip(self.lanes);
        given
            .flat_map(|(all, lane)| all.iter().map(|&chunk| (chunk as u32, lane.address)))
            .collect()
    }
}
