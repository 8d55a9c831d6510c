//! What a finished circuit's lookups require, found by evaluating its relation alone.
//! Reading them fails unless they leave a forger no choice.

use std::collections::{BTreeMap, HashMap};
use std::rc::Rc;

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, Field, PrimeField};
use shardproof_circuit::{Circuit, Row};

use super::forger::{Side, total};

/// `input` is a sum of inputs of tables, and `output` a sum of their outputs.
#[derive(Default)]
pub struct Map {
    pub input: Side,
    pub output: usize,
    pieces: Vec<Piece>,
}

struct Piece {
    shift: u32,
    bits: u32,
    weight: Fr,
    table: Rc<BTreeMap<u64, Fr>>,
}

impl Map {
    /// The only output that satisfies the rows, if any does.
    pub fn apply(&self, values: &[Fr]) -> Option<Fr> {
        let (mut rest, mut output) = (total(&self.input, values).into_bigint(), Fr::ZERO);
        for Piece { shift, bits, weight, table } in &self.pieces {
            let input = (rest >> *shift).0[0] % (1 << bits);
            rest ^= ark_ff::BigInt::from(input) << *shift;
            output += *weight * table.get(&input)?;
        }
        (rest.0 == [0; 4]).then_some(output)
    }
}

fn small(value: Fr) -> u64 {
    let [low, 0, 0, 0] = value.into_bigint().0 else { panic!("{value} is large") };
    low
}

pub fn read(circuit: &Circuit) -> Vec<Map> {
    let (relation, rows) = (circuit.relation(), circuit.read(0..circuit.gates()).unwrap());
    let (mut tables, mut reading) = (HashMap::<_, BTreeMap<_, _>>::new(), Vec::new());
    for row in rows.iter() {
        let addresses = Vec::from_iter(row.cells.iter().map(|&it| Fr::from(it)));
        let values = relation.evaluate(row.fixed, &addresses);
        let tuple = |it: &shardproof_relation::Entry| {
            (values[it.selector] == Fr::ONE)
                .then(|| [0, 1, 2].map(|at| small(values[it.tuple[at]])))
        };
        if let Some([tag, input, output]) = tuple(relation.table().unwrap()) {
            assert_eq!(tables.entry(tag).or_default().insert(input, Fr::from(output)), None);
        }
        let lookups = Vec::from_iter(relation.lookups().iter().filter_map(|it| tuple(&it.entry)));
        reading.extend((!lookups.is_empty()).then_some((row, lookups)));
    }
    let tables = HashMap::<_, _>::from_iter(tables.into_iter().map(|it| (it.0, Rc::new(it.1))));
    let shifts = HashMap::<_, _>::from_iter((0..253).map(|at| (-Fr::from(2).pow([at]), at as u32)));
    // A gate's coefficient for each wire.
    let linear = |row: Row, name: &str| {
        let gate = relation.gates().iter().find(|it| it.name == name).unwrap().polynomial;
        let at = |one| {
            let cells = Vec::from_iter((0..row.cells.len()).map(|cell| Fr::from(cell == one)));
            relation.evaluate(row.fixed, &cells)[gate]
        };
        let constant = at(usize::MAX);
        let mut terms = BTreeMap::from([(0, constant)]);
        for (cell, &wire) in row.cells.iter().enumerate() {
            *terms.entry(wire as usize).or_default() += at(cell) - constant;
        }
        terms.retain(|_, it| *it != Fr::ZERO);
        terms
    };
    let (mut maps, mut taken) = (Vec::<Map>::new(), 0);
    for (row, lookups) in reading {
        let [mut sum, mut output] = ["sum", "output"].map(|name| linear(row, name));
        let goes_on = maps
            .last()
            .and_then(|last| output.remove(&last.output))
            .is_some_and(|it| it == Fr::ONE);
        let mut map = if goes_on { maps.pop().unwrap() } else { Map::default() };
        taken *= u32::from(goes_on);
        for [tag, input, result] in lookups {
            let (table, weight) =
                (tables[&tag].clone(), output.remove(&(result as usize)).unwrap_or_default());
            let bits = u64::BITS - table.last_key_value().unwrap().0.leading_zeros();
            let Some(shift) = sum.remove(&(input as usize)).map(|it| shifts[&it]) else {
                assert_eq!(weight, Fr::ZERO);
                continue;
            };
            assert!(taken <= shift && shift + bits <= 253, "pieces overlap, or wrap around");
            taken = shift + bits;
            map.pieces.push(Piece { shift, bits, weight, table });
        }
        if goes_on {
            let (left_over, coefficient) = map.input.pop().unwrap();
            assert_eq!(sum.remove(&left_over), Some(-coefficient));
        }
        map.input.extend(sum);
        let [(wire, coefficient)] = Vec::from_iter(output)[..] else { panic!("no one output") };
        assert_eq!(coefficient, -Fr::ONE);
        maps.push(Map { output: wire, ..map });
    }
    maps
}
