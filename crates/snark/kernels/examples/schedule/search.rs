//! Simulated annealing over the order of a graph's nodes, and their hints.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::graph::{Graph, Operation, Value};
use crate::registers::{Hints, Instruction, Operand, allocate};
use crate::timing::{HALF, WHOLE, cycles};

const TRIES_A_NODE: usize = 1500;

/// So many nodes at most are passed in one move.
const FARTHEST: usize = 24;

/// In cycles, for each instruction and again for each load. Both slow a real core more than the model.
const TOLL: f64 = 0.4;

fn cost(code: &[Instruction]) -> f64 {
    let loads = code.iter().filter(|it| matches!(it.last, Operand::Memory(_))).count();
    cycles(code, WHOLE) + cycles(code, HALF) + TOLL * (code.len() + loads) as f64
}

#[derive(Clone)]
struct Schedule {
    order: Vec<Value>,
    hints: Vec<Hints>,
}

impl Schedule {
    /// The order in which the graph was built.
    fn plain(graph: &Graph) -> Self {
        let hints = graph.nodes.iter().map(|node| match node.operation {
            Operation::Fused => Hints::KEEP_FACTORS,
            _ => Hints(0),
        });
        let order = (0..graph.nodes.len()).filter(|&it| !graph.nodes[it].operands.is_empty());
        Self { order: order.collect(), hints: hints.collect() }
    }

    fn code(&self, graph: &Graph) -> Vec<Instruction> {
        allocate(graph, &self.order, &self.hints)
    }

    /// Changes a hint or two, or moves a node together with whatever stands in its way.
    fn vary(&mut self, graph: &Graph, rng: &mut ChaCha8Rng) {
        let at = rng.random_range(0..self.order.len());
        if rng.random_ratio(1, 4) {
            for _ in 0..rng.random_range(1..=2) {
                self.hints[self.order[at]].0 ^= 1 << rng.random_range(0..Hints::BITS);
            }
            return;
        }
        let is_earlier = rng.random();
        let distance = rng.random_range(1..=FARTHEST);
        let places: Vec<usize> = match is_earlier {
            true => (at.saturating_sub(distance)..=at).rev().collect(),
            false => (at..self.order.len()).take(distance + 1).collect(),
        };
        let (mut moved, mut passed) = (vec![self.order[at]], Vec::new());
        for node in places[1..].iter().map(|&place| self.order[place]) {
            let is_in_the_way = moved.iter().any(|&mover| match is_earlier {
                true => graph.must_follow(mover, node),
                false => graph.must_follow(node, mover),
            });
            if is_in_the_way { moved.push(node) } else { passed.push(node) }
        }
        for (place, node) in places.into_iter().zip(passed.into_iter().chain(moved)) {
            self.order[place] = node;
        }
    }
}

/// The code with the least cost that was found, and that cost.
pub fn search(graph: &Graph, seed: u64) -> (Vec<Instruction>, f64) {
    let (mut rng, mut schedule) = (ChaCha8Rng::seed_from_u64(seed), Schedule::plain(graph));
    let (tries, mut present) = (TRIES_A_NODE * schedule.order.len(), cost(&schedule.code(graph)));
    for left in (0..tries).rev() {
        let temperature = 0.02 + 0.6 * (left as f64 / tries as f64).powi(2);
        let mut other = schedule.clone();
        other.vary(graph, &mut rng);
        let own = cost(&other.code(graph));
        if own - present <= -temperature * rng.random::<f64>().ln() {
            (schedule, present) = (other, own);
        }
    }
    (schedule.code(graph), present)
}
