//! A batch of balance transfers that takes a Poseidon Merkle tree from one public root to another.
//!
//! The gates of one transfer are built once and repeated, each copy starting from the root that
//! the one before ends with. Gates left over keep squaring the new root.

mod ledger;
mod transfer;

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, Field};
use rayon::prelude::*;

use self::{
    ledger::Ledger,
    transfer::{Party, Transfer},
};
use super::{Family, WitnessFile};
use crate::{Builder, Gate, Result, circuit::Shape, error::ensure};

const OLD_ROOT: u32 = 1;
const NEW_ROOT: u32 = 2;
/// Trees of a million to four billion accounts. A circuit too small for these gets a smaller one.
const DEPTHS: std::ops::RangeInclusive<u32> = 20..=32;

pub struct Rollup {
    gates: u32,
    ledger: Ledger,
    /// One transfer's gates. Address 1 is its old root, and the last of its own is its new root.
    template: Vec<Gate>,
    own_variables: u32,
}

/// The gates of a transfer, which do not depend on its values, and its number of own variables.
fn template(depth: u32) -> (Vec<Gate>, u32) {
    let party = Party { siblings: vec![Fr::ZERO; depth as usize], ..Party::default() };
    let transfer = Transfer { sender: party.clone(), receiver: party, ..Transfer::default() };
    let (gates, values) = transfer.build(Builder::new()).into_parts();
    (gates, values.len() as u32 - 2)
}

impl Rollup {
    pub fn new(gates: u32, seed: u64) -> Result<Self> {
        let [flat, one_level] = [0, 1].map(|depth| template(depth).0.len() as u32);
        let transfer_gates = |depth| flat + depth * (one_level - flat);
        ensure!(gates > flat, "a rollup needs at least {} gates, for one transfer", flat + 1);
        // One gate copies the last root to its public address.
        let room = gates - 1;
        let deepest = (room - flat) / (one_level - flat);
        let fitting = DEPTHS.filter(|&depth| depth <= deepest);
        let depth = fitting.min_by_key(|&depth| room % transfer_gates(depth)).unwrap_or(deepest);
        let pairs = if depth < *DEPTHS.start() { 1 } else { room / transfer_gates(depth) };
        let (template, own_variables) = template(depth);
        let ledger = Ledger { seed, depth: depth as usize, pairs };
        Ok(Self { gates, ledger, template, own_variables })
    }

    /// The address of a transfer's first own variable.
    fn first_address(&self, transfer: u32) -> u32 {
        NEW_ROOT + 1 + transfer * self.own_variables
    }

    fn transfer_rows(&self) -> u32 {
        self.ledger.pairs * self.template.len() as u32
    }

    fn squarings(&self) -> u32 {
        self.gates - self.transfer_rows() - 1
    }
}

impl Family for Rollup {
    fn shape(&self) -> Shape {
        Shape::generated(self.gates, self.first_address(self.ledger.pairs) + self.squarings())
    }

    fn gate(&self, row: u32) -> Gate {
        let (zero, one) = (Fr::ZERO, Fr::ONE);
        let last_root = self.first_address(self.ledger.pairs) - 1;
        match row.checked_sub(self.transfer_rows()) {
            None => {
                let length = self.template.len() as u32;
                let (transfer, gate) = (row / length, self.template[(row % length) as usize]);
                let cells = gate.cells.map(|cell| match cell {
                    0 => 0,
                    1 if transfer == 0 => OLD_ROOT,
                    _ => self.first_address(transfer) + cell - 2,
                });
                Gate { cells, ..gate }
            }
            Some(0) => Gate::defining([one, zero, zero, zero], [last_root, 0, NEW_ROOT]),
            Some(squaring) => {
                let made = last_root + squaring;
                Gate::defining([zero, zero, one, zero], [made - 1, made - 1, made])
            }
        }
    }

    fn fill(&self, batch: u64, witness: &WitnessFile) -> Result<()> {
        let (transfers, new_root) = self.ledger.batch(batch);
        witness.write(OLD_ROOT, &[transfers[0].old_root, new_root])?;
        transfers.par_iter().enumerate().try_for_each(|(number, transfer)| {
            let (_, values) = transfer.build(Builder::values_only()).into_parts();
            witness.write(self.first_address(number as u32), &values[2..])
        })?;
        let powers = std::iter::successors(Some(new_root), |power| Some(power.square()));
        let squares: Vec<_> = powers.skip(1).take(self.squarings() as usize).collect();
        witness.write(self.first_address(self.ledger.pairs), &squares)
    }
}
