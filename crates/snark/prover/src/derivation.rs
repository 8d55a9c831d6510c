//! Which values a chunk works out for itself, so that they do not travel. The whole rule is here.
//!
//! A gate can be *solved* for a cell that it mentions once, close to its root, and multiplied only
//! by fixed factors. Its *output* is the last such cell that no earlier gate reads, or else the last.
//! Going through the rows, and through each row's gates, a gate *derives* its output if each of those
//! factors is 1 or −1 there, the variable is not yet known, and no other cell of the row has
//! it. From then on that variable and the others that the gate reads are known, and so are all of a
//! row's once it has passed. What becomes known without being derived is *given*.

use ark_ff::{Field, MontFp};
use shardproof_relation::limits::MAX_CELLS;
use shardproof_relation::{Node, NodeId, Relation};
use shardproof_verifier::Fr;

use crate::program::Program;
use crate::symbolic::Graph;

pub(crate) const MINUS_ONE: Fr = MontFp!("-1");
/// The most operations between a gate's root and its output.
const MAX_STEPS: usize = 16;

/// How one gate is solved.
#[derive(Clone, Debug)]
struct Solution {
    output: usize,
    /// The other cells that the gate reads.
    inputs: Vec<u16>,
    /// From the root to the output, each with its other operand.
    steps: Vec<(Step, NodeId)>,
}

/// An operation, with `x` for the operand that has the output in it and `y` for the other.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    XPlusY,
    XMinusY,
    YMinusX,
    XTimesY,
}

/// The solutions of a relation's gates, in their order.
#[derive(Clone, Debug)]
pub(crate) struct Solutions(Vec<Solution>);

/// The solutions that one row uses, in order.
pub(crate) type Pattern = Vec<u16>;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Source {
    Unknown,
    Given,
    Derived,
}

impl Solutions {
    pub fn new(relation: &Relation) -> Self {
        let nodes = relation.polynomials().nodes();
        let mut uses: Vec<Uses> = Vec::with_capacity(nodes.len());
        for node in nodes {
            uses.push(Uses::of(node, &uses));
        }
        let (mut solutions, mut earlier) = (Vec::new(), CellSet::default());
        for gate in relation.gates() {
            let Uses { read, tangled } = uses[gate.polynomial.index()];
            let mut candidates: Vec<_> = read.iter().filter(|&cell| !tangled.has(cell)).collect();
            candidates.sort_by_key(|&cell| !earlier.has(cell));
            solutions.extend(candidates.into_iter().rev().find_map(|output| {
                let steps = steps(nodes, &uses, gate.polynomial, output)?;
                let inputs = read.iter().filter(|&cell| cell != output).map(|cell| cell as u16);
                Some(Solution { output, inputs: inputs.collect(), steps })
            }));
            earlier = earlier.with(read, |a, b| a | b);
        }
        Self(solutions)
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn output(&self, solution: u16) -> usize {
        self.0[usize::from(solution)].output
    }

    /// The fixed factors of all the solutions, each with the number of its solution.
    pub fn factors(&self) -> impl Iterator<Item = (usize, NodeId)> {
        self.0.iter().enumerate().flat_map(|(number, solution)| {
            let products = solution.steps.iter().filter(|(step, _)| *step == Step::XTimesY);
            products.map(move |&(_, factor)| (number, factor))
        })
    }

    /// Whether a solution can be used where one of its factors has this value.
    pub fn allows(factor: Fr) -> bool {
        factor == MINUS_ONE || factor == Fr::ONE
    }

    /// Takes one row, given which solutions its factors allow, and writes down those that it uses.
    pub fn apply(
        &self,
        allowed: &[bool],
        cells: &[u32],
        sources: &mut [Source],
        used: &mut Pattern,
    ) {
        let give = |sources: &mut [Source], position: u32| {
            if sources[position as usize] == Source::Unknown {
                sources[position as usize] = Source::Given;
            }
        };
        used.clear();
        for ((number, solution), _) in
            (0..).zip(&self.0).zip(allowed).filter(|(_, allowed)| **allowed)
        {
            let output = cells[solution.output];
            if sources[output as usize] == Source::Unknown
                && cells.iter().filter(|&&position| position == output).count() == 1
            {
                solution.inputs.iter().for_each(|&cell| give(sources, cells[usize::from(cell)]));
                sources[output as usize] = Source::Derived;
                used.push(number);
            }
        }
        cells.iter().for_each(|&position| give(sources, position));
    }

    /// From a row's fixed columns and cells to the output of each solution in `pattern`.
    pub fn program(&self, relation: &Relation, pattern: &[u16]) -> Program {
        let graph = Graph::default();
        let (row, values) = graph.row(relation);
        let cells = &row[relation.columns().fixed..];
        let solve = |&number: &u16| {
            let undo = |result, &(step, y): &(Step, NodeId)| match step {
                Step::XPlusY => result - values[y],
                Step::XMinusY => result + values[y],
                Step::YMinusX => values[y] - result,
                Step::XTimesY => result * values[y],
            };
            self.0[usize::from(number)].steps.iter().fold(graph.constant(Fr::from(0)), undo)
        };
        let outputs: Vec<_> = pattern.iter().map(solve).collect();
        for (&number, &value) in pattern.iter().zip(&outputs) {
            cells[self.output(number)].define(value);
        }
        graph.compile(&row, &outputs)
    }
}

fn steps(
    nodes: &[Node],
    uses: &[Uses],
    mut at: NodeId,
    cell: usize,
) -> Option<Vec<(Step, NodeId)>> {
    let mut steps = Vec::new();
    while steps.len() <= MAX_STEPS {
        let (in_first, in_second, a, b) = match nodes[at.index()] {
            Node::Add(a, b) => (Step::XPlusY, Step::XPlusY, a, b),
            Node::Sub(a, b) => (Step::XMinusY, Step::YMinusX, a, b),
            Node::Mul(a, b) => (Step::XTimesY, Step::XTimesY, a, b),
            _ => return Some(steps),
        };
        let (step, x, y) =
            if uses[a.index()].read.has(cell) { (in_first, a, b) } else { (in_second, b, a) };
        steps.push((step, y));
        at = x;
    }
    None
}

/// The cells that a polynomial reads, and those among them that it cannot be solved for.
#[derive(Clone, Copy, Default)]
struct Uses {
    read: CellSet,
    tangled: CellSet,
}

impl Uses {
    fn of(node: &Node, earlier: &[Self]) -> Self {
        let (a, b) = match *node {
            Node::Constant(_) | Node::Fixed(_) => return Self::default(),
            Node::Cell(cell) => return Self { read: CellSet::one(cell.into()), ..Self::default() },
            Node::Add(a, b) | Node::Sub(a, b) | Node::Mul(a, b) => {
                (earlier[a.index()], earlier[b.index()])
            }
        };
        let (read, twice) = (a.read.with(b.read, |a, b| a | b), a.read.with(b.read, |a, b| a & b));
        let is_product =
            matches!(node, Node::Mul(..)) && ![a.read, b.read].contains(&CellSet::default());
        let tangled = a.tangled.with(b.tangled, |a, b| a | b).with(twice, |a, b| a | b);
        Self { read, tangled: if is_product { read } else { tangled } }
    }
}

#[derive(Clone, Copy, Default, PartialEq)]
struct CellSet([u64; MAX_CELLS / 64]);

impl CellSet {
    fn one(cell: usize) -> Self {
        Self(std::array::from_fn(|word| u64::from(word == cell / 64) << (cell % 64)))
    }

    fn has(&self, cell: usize) -> bool {
        self.0[cell / 64] >> (cell % 64) & 1 == 1
    }

    fn with(self, other: Self, join: fn(u64, u64) -> u64) -> Self {
        Self(std::array::from_fn(|word| join(self.0[word], other.0[word])))
    }

    fn iter(self) -> impl Iterator<Item = usize> {
        (0..MAX_CELLS).filter(move |&cell| self.has(cell))
    }
}
