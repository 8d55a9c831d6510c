//! Systems that circom would not write. They may have more constraints than wires, their wires are in
//! no order, and their coefficients often cancel.

use ark_bn254::Fr;
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use crate::{R1cs, Side};

pub struct Tangled {
    rng: ChaCha8Rng,
    constraints: Vec<[Side; 3]>,
    values: Vec<i64>,
    /// The wires that sides are drawn from.
    pool: Vec<u32>,
    sides: Vec<Side>,
}

impl Tangled {
    /// With a solution.
    pub fn system(seed: u64) -> (R1cs, Vec<Fr>) {
        let rng = ChaCha8Rng::seed_from_u64(seed);
        let mut it =
            Self { rng, constraints: vec![], values: vec![1], pool: vec![], sides: vec![] };
        let size = [3, 6, 12, 30][it.below(4)];
        (0..=it.below(size)).for_each(|_| _ = it.wire(true));
        (0..=it.below(size)).for_each(|_| it.gadget());
        let wires = it.values.len() as u32;
        let (mut places, public) = (Vec::from_iter(0..wires), it.below(4) as u32 % wires);
        if it.below(2) == 0 {
            places[1..].shuffle(&mut it.rng);
            it.constraints.shuffle(&mut it.rng);
        }
        it.constraints.iter_mut().flatten().flatten().for_each(|t| t.0 = places[t.0 as usize]);
        let mut values = Vec::from_iter(places.into_iter().zip(it.values));
        values.sort_unstable();
        let values = values.into_iter().map(|(_, value)| value.into()).collect();
        (R1cs { wires, public, constraints: it.constraints }, values)
    }

    fn below(&mut self, bound: usize) -> usize {
        self.rng.next_u32() as usize % bound
    }

    /// Its value is 0 or 1.
    fn wire(&mut self, is_shared: bool) -> u32 {
        let (wire, value) = (self.values.len() as u32, self.below(2) as i64);
        self.values.push(value);
        self.pool.extend(is_shared.then_some(wire));
        wire
    }

    fn sum(&self, side: &Side) -> i64 {
        side.iter().map(|&(wire, k)| k * self.values[wire as usize]).sum()
    }

    fn side_worth(&mut self, value: i64) -> Side {
        let mut side = match self.below(8) {
            0 | 1 if !self.sides.is_empty() => {
                let at = self.below(self.sides.len());
                self.sides[at].clone()
            }
            2 => self.pool.iter().zip(0..9).map(|(&wire, i)| (wire, 1 << i)).collect(),
            _ => {
                let terms = [0, 1, 1, 1, 2, 2, 2, 3, 4, 7][self.below(10)];
                let term = |_| {
                    let at = self.below(self.pool.len());
                    (self.pool[at], [1, 1, -1, -1, 2, 0][self.below(6)])
                };
                (0..terms).map(term).collect()
            }
        };
        if self.below(4) == 0 {
            side.push((self.wire(true), 1));
        }
        self.sides.push(side.clone());
        side.push((0, value - self.sum(&side)));
        side
    }

    fn square(&mut self, side: &Side) -> Side {
        let is_shared = self.below(8) == 0;
        let wire = self.wire(is_shared);
        self.values[wire as usize] = self.sum(side).pow(2);
        self.constraints.push([side.clone(), side.clone(), vec![(wire, 1)]]);
        vec![(wire, 1)]
    }

    fn gadget(&mut self) {
        let [x, y] = [(); 2].map(|()| [0, 1, 1, 2][self.below(4)]);
        let a = self.side_worth(x);
        let b = match self.below(8) {
            0 | 1 => vec![],
            2 => [a.clone(), vec![(0, -1)]].concat(),
            3 => self.side_worth(y),
            4 => a.clone(),
            _ => {
                let square = self.square(&a);
                self.square(&square)
            }
        };
        let c = match self.sum(&a) * self.sum(&b) {
            0 if self.below(2) == 0 => vec![],
            product => self.side_worth(product),
        };
        self.constraints.push([a, b, c]);
    }
}
