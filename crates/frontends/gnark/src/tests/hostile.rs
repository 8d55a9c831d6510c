//! Small systems that no gadget would write. A forger fills every cell of their rows, and a solver that
//! knows nothing of polynomials or tables must then satisfy the file at many challenges at once.

use std::collections::{BTreeMap, HashSet};

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, Field};
use rand::{RngExt, SeedableRng, seq::IndexedRandom, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;
use shardproof_circuit::{Circuit, Combination, Constraints, Row};
use shardproof_relation::Entry;

use super::draft::{Draft, minus, number, plus, scaled};
use super::drawn::element;
use super::forger::{Side, total};
use crate::Import;

/// The public wires come first, then other data, then those that may be counts.
const PUBLIC: usize = 4;
const DATA: usize = 7;
/// The challenge's wire. The second leaves room for the counts of a table that can be split.
const X: usize = 14;
const LATE_X: usize = 28;

struct Drawing {
    rng: ChaCha8Rng,
    constraints: Vec<[Side; 3]>,
    x: usize,
    wires: usize,
    counts: usize,
    free: Vec<usize>,
    powers: Vec<Side>,
    bound: Vec<Side>,
}

fn wire(wire: usize) -> Side {
    vec![(wire, Fr::ONE)]
}

fn small(rng: &mut ChaCha8Rng) -> Fr {
    rng.random_range(0..4).into()
}

impl Drawing {
    fn factor(&mut self) -> Fr {
        Fr::from(*[1, 1, 1, 1, -1, 2].choose(&mut self.rng).unwrap())
    }

    fn sum(&mut self) -> Side {
        let terms = 1 + usize::from(self.rng.random_ratio(1, 4));
        (0..terms).map(|_| (*self.free.choose(&mut self.rng).unwrap(), self.factor())).collect()
    }

    /// `None` stands for the new wire.
    fn define(&mut self, sides: [Option<&Side>; 3]) -> Side {
        let new = wire(self.wires);
        self.wires += 1;
        self.constraints.push(sides.map(|side| side.unwrap_or(&new).clone()));
        new
    }

    fn mul(&mut self, a: &Side, b: &Side) -> Side {
        self.define([Some(a), Some(b), None])
    }

    fn power(&mut self) -> Side {
        self.powers.choose(&mut self.rng).unwrap().clone()
    }

    fn line(&mut self, x: &Side) -> Side {
        let (low, high) = (self.sum(), self.sum());
        plus(&low, &self.mul(&high, x))
    }

    fn gadget(&mut self) {
        let (x, a) = (self.power(), self.sum());
        match self.rng.random_range(0..9) {
            0 => self.constraints.push([a.clone(), a.clone(), a]),
            kind @ (1 | 4) => {
                let square = self.mul(&a, &a);
                let (fourth, more) = (self.mul(&square, &square), self.sum());
                let fifth = self.mul(&fourth, &a);
                let sum = self.mul(&plus(&fifth, &more), &number(1));
                self.free.push(sum[0].0);
                for bit in [&sum, &more].into_iter().filter(|_| kind == 4) {
                    self.constraints.push([bit, bit, bit].map(Side::clone));
                }
            }
            2 => {
                let other = self.power();
                let power = self.mul(&x, &other);
                self.powers.push(power);
            }
            3 => {
                let [left, right, low] = [(); 3].map(|()| self.line(&x));
                let product = plus(&a, &self.mul(&low, &x));
                self.bound.push(low);
                self.constraints.push([left, right, product]);
            }
            _ => self.lookup(&x),
        }
    }

    /// Entries may repeat, and a part may be one of an earlier lookup.
    fn lookup(&mut self, x: &Side) {
        let mut sides = [Side::new(), Side::new()];
        for (side, is_table) in sides.iter_mut().zip([true, false]) {
            for _ in 0..self.rng.random_range(1..3) {
                self.counts += usize::from(is_table && self.counts + 1 < self.x);
                let (above, at) = match is_table {
                    true => (wire(self.counts), number(small(&mut self.rng))),
                    false => (number(1), self.sum()),
                };
                let x = if self.rng.random_ratio(1, 12) { self.power() } else { x.clone() };
                let part = match self.rng.random_ratio(1, 12) {
                    true => self.bound.choose(&mut self.rng).unwrap().clone(),
                    false => self.define([None, Some(&minus(&x, &at)), Some(&above)]),
                };
                self.bound.push(part.clone());
                side.extend(part);
            }
        }
        let [entries, reads] = sides;
        self.constraints.push([number(1), entries, reads]);
    }

    /// A table whose entries are sums of two halves, or nearly, and reads of multiples of a few wires.
    fn shortcut(&mut self) {
        let halves = [(); 2].map(|()| [(); 2].map(|()| small(&mut self.rng)));
        let length = *[2, 3, 16].choose(&mut self.rng).unwrap();
        let mut entries =
            Vec::from_iter((0..length).map(|at| halves[0][at % 2] + halves[1][at / 8]));
        if self.rng.random_ratio(1, 4) {
            entries[self.rng.random_range(0..length)] = small(&mut self.rng);
        }
        let (factor, constant) = (self.factor(), small(&mut self.rng));
        let mut reads = Vec::new();
        for _ in 0..self.rng.random_range(1..4) {
            let own = self.sum();
            reads.push(plus(&scaled(&own, factor), &number(constant)));
            reads.extend(self.rng.random_ratio(5, 6).then_some(own));
        }
        let (x, first) = (self.power(), self.counts + 1);
        self.counts += length;
        let mut fraction =
            |above, at: Side| self.define([None, Some(&minus(&x, &at)), Some(&above)]);
        let entries = entries
            .into_iter()
            .zip(first..)
            .flat_map(|(it, count)| fraction(wire(count), number(it)));
        let entries = entries.collect();
        let reads = reads.into_iter().flat_map(|read| fraction(number(1), read)).collect();
        self.constraints.push([number(1), entries, reads]);
    }

    fn damage(&mut self) {
        let term = (self.rng.random_range(0..self.wires), self.factor());
        let [at, other] = [(); 2].map(|()| self.rng.random_range(0..self.constraints.len()));
        let (side, sides) = (self.rng.random_range(0..3), &mut self.constraints[at]);
        match self.rng.random_range(0..6) {
            0 => sides[side].push(term),
            1 => sides[side] = vec![term],
            2 => _ = sides[side].pop(),
            3 => sides[side].iter_mut().take(1).for_each(|it| *it = term),
            4 => sides.swap(side, (side + 1) % 3),
            _ => self.constraints.swap(at, other),
        }
    }
}

fn drawn(seed: u64, x: usize) -> (ChaCha8Rng, Draft) {
    let mut it = Drawing {
        rng: ChaCha8Rng::seed_from_u64(seed),
        constraints: vec![[number(1), number(1), number(1)]],
        x,
        wires: x + 1,
        counts: DATA,
        free: Vec::from_iter(0..=DATA),
        powers: vec![wire(x)],
        bound: vec![wire(x)],
    };
    let gadgets = if x == LATE_X {
        it.shortcut();
        0..2
    } else {
        1..5
    };
    (0..it.rng.random_range(gadgets)).for_each(|_| it.gadget());
    (0..it.rng.random_range(0..3)).for_each(|_| it.damage());
    let mut draft = Draft::new(&[Fr::ZERO; PUBLIC]);
    draft.values.resize(x, Fr::ZERO);
    draft.commit(Fr::ZERO);
    draft.values.resize(it.wires, Fr::ZERO);
    draft.constraints = it.constraints;
    (it.rng, draft)
}

/// Values for the variables of the rows, if it finds any that a verifier would accept. Each unused
/// cell gets a value of its own, and there is a row of padding.
fn forge(circuit: &Circuit, rng: &mut ChaCha8Rng) -> Option<Vec<Option<Fr>>> {
    let (relation, rows) = (circuit.relation(), circuit.read(0..circuit.gates()).unwrap());
    let (zeros, unused) = (vec![Fr::ZERO; rows.width().fixed], vec![0; rows.width().cells]);
    let rows = Vec::from_iter(rows.iter().chain([Row { fixed: &zeros, cells: &unused }]));
    let tuple = |entry: &Entry, row: &Row, cells: &[Fr]| {
        let values = relation.evaluate(row.fixed, cells);
        let tuple = Vec::from_iter(entry.tuple.iter().map(|&node| values[node]));
        (values[entry.selector] != Fr::ZERO).then_some(tuple)
    };
    let entries =
        rows.iter().filter_map(|row| tuple(relation.table()?, row, &zeros[..unused.len()]));
    let table = HashSet::<_>::from_iter(entries);
    let mut variables = vec![None; circuit.variables() as usize];
    for row in &rows {
        let open = row.cells.iter().filter(|&&at| at != 0 && variables[at as usize].is_none());
        let open = Vec::from_iter(open.map(|&at| at as usize));
        let mut attempt = || {
            open.iter().for_each(|&at| variables[at] = Some(small(rng)));
            let junk = Vec::from_iter(unused.iter().map(|_| small(rng)));
            let cells = |variables: &[Option<Fr>]| {
                let each = row.cells.iter().zip(&junk);
                Vec::from_iter(each.map(|(&at, &junk)| variables[at as usize].unwrap_or(junk)))
            };
            let miss = |variables: &[Option<Fr>]| {
                let values = relation.evaluate(row.fixed, &cells(variables));
                let mut gates = relation.gates().iter().map(|gate| values[gate.polynomial]);
                gates.find(|value| *value != Fr::ZERO).unwrap_or_default()
            };
            if let Some(&at) = open.choose(rng) {
                let (value, here) = (variables[at].unwrap(), miss(&variables));
                variables[at] = Some(value + Fr::ONE);
                let slope = (miss(&variables) - here).inverse().unwrap_or_default();
                variables[at] = Some(value - here * slope);
            }
            let mut reads = relation
                .lookups()
                .iter()
                .filter_map(|it| tuple(&it.entry, row, &cells(&variables)));
            miss(&variables) == Fr::ZERO && reads.all(|read| table.contains(&read))
        };
        (0..if open.is_empty() { 1 } else { 12 }).find(|_| attempt())?;
    }
    Some(variables)
}

/// By unknown. Unknown 0 is the constant 1.
type Line = BTreeMap<usize, Fr>;

fn add(sum: &mut Line, other: &Line, by: Fr) {
    other.iter().for_each(|(&at, &k)| *sum.entry(at).or_default() += k * by);
    sum.retain(|_, k| *k != Fr::ZERO);
}

fn constant(line: &Line) -> Option<Fr> {
    line.keys().all(|&at| at == 0).then(|| line.get(&0).copied().unwrap_or_default())
}

/// Eliminates with each constraint once one of its factors is known, and guesses when none is.
fn solve(constraints: &[[Side; 3]], known: &[Option<Fr>], rng: &mut ChaCha8Rng) -> Vec<Fr> {
    let start =
        |(at, value): (usize, &Option<Fr>)| Line::from([value.map_or((at, Fr::ONE), |it| (0, it))]);
    let mut lines = Vec::from_iter(known.iter().enumerate().map(start));
    let mut left = Vec::from_iter(constraints);
    loop {
        let expand = |side: &Side| {
            let mut sum = Line::new();
            side.iter().for_each(|&(at, k)| add(&mut sum, &lines[at], k));
            sum
        };
        let linear = left.iter().enumerate().find_map(|(at, sides)| {
            let [a, b, mut c] = sides.each_ref().map(expand);
            let (by, other) = constant(&a).map(|by| (by, &b)).or(constant(&b).map(|by| (by, &a)))?;
            add(&mut c, other, -by);
            Some((at, c))
        });
        let zero = if let Some((at, zero)) = linear {
            left.remove(at);
            zero
        } else if let Some(&at) =
            lines.iter().flat_map(Line::keys).filter(|&&at| at != 0).choose(rng)
        {
            Line::from([(at, Fr::ONE), (0, -small(rng))])
        } else {
            return lines.iter().map(|line| constant(line).unwrap()).collect();
        };
        if let Some((&pivot @ 1.., k)) = zero.last_key_value() {
            let by = -k.inverse().unwrap();
            for line in &mut lines {
                if let Some(&own) = line.get(&pivot) {
                    add(line, &zero, own * by);
                }
            }
        }
    }
}

/// Fills in the wires that the conversion eliminated. That is only advice to [`is_true`].
fn completed(import: &Import, cells: &[Option<Fr>], rng: &mut ChaCha8Rng) -> Vec<Option<Fr>> {
    let side =
        |it: Combination| it.with_constant().into_iter().map(|(at, k)| (at as usize, k)).collect();
    let all = import.0.locate().unwrap().into_iter();
    let all: Vec<[Side; 3]> = all.map(|at| import.0.read(at).unwrap().map(side)).collect();
    let mut cells = [&[Some(Fr::ONE)], &cells[1..]].concat();
    let values = solve(&all, &cells, rng);
    all.iter().flatten().flatten().for_each(|&(at, _)| cells[at] = Some(values[at]));
    cells
}

/// Whether gnark's prover could keep the wires that the rows have, commit to all that are older than
/// the challenge, and then meet any challenge.
fn is_true(draft: &Draft, x: usize, cells: &[Option<Fr>], rng: &mut ChaCha8Rng) -> bool {
    let (mut known, mut constraints) = (cells[..x].to_vec(), Vec::new());
    // More challenges than the wires that could be fitted to them.
    for _ in 0..x {
        let gap = known.len() - x;
        known.push(Some(element(rng)));
        known.extend(&cells[x + 1..draft.values.len()]);
        let moved = |side: &Side| {
            side.iter().map(|&(at, k)| (if at < x { at } else { at + gap }, k)).collect()
        };
        constraints.extend(draft.constraints.iter().map(|sides| sides.each_ref().map(moved)));
    }
    let values = solve(&constraints, &known, rng);
    constraints.iter().all(|[a, b, c]| total(a, &values) * total(b, &values) == total(c, &values))
}

/// How many systems were refused, and the lengths of the tables of each forgery's system.
fn forge_all(seeds: u64, x: usize) -> (usize, Vec<Vec<usize>>) {
    let (mut refused, mut forged) = (0, Vec::new());
    for seed in 0..seeds {
        let (mut rng, draft) = drawn(seed, x);
        let system = draft.system();
        let Ok(import) = system.import() else {
            refused += 1;
            continue;
        };
        let circuit = super::circuit(&import);
        let all = Vec::from_iter((0..12).filter_map(|_| forge(&circuit, &mut rng)).take(4));
        for cells in all {
            // The solver may guess wrong, but what it finds is checked.
            let solves = |_| is_true(&draft, x, &completed(&import, &cells, &mut rng), &mut rng);
            assert!((0..200).any(solves), "{seed}");
            let tables = import.0.tables.iter().map(|it| it.entries.len());
            forged.extend(circuit.relation().table().map(|_| tables.collect()));
        }
    }
    (refused, forged)
}

#[test]
fn whatever_fills_the_cells_holds_at_every_challenge() {
    let (refused, forged) = forge_all(1000, X);
    assert!(refused > 200 && forged.len() > 200, "{refused} and {}", forged.len());
}

#[test]
fn so_does_whatever_fills_the_cells_of_split_and_narrowed_tables() {
    let forged = forge_all(1000, LATE_X).1;
    let split = forged.iter().filter(|it| it.starts_with(&[4, 4])).count();
    let narrowed = forged.iter().filter(|it| matches!(it[..], [3, 1 | 2] | [2, 1])).count();
    assert!(split > 50 && narrowed > 10, "{split} and {narrowed}");
}
