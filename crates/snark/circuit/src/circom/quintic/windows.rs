//! Cutting an R1CS into windows, which are converted apart. The cuts depend only on the file.
//!
//! A wire is *private* to a window if it is not public, and no other window has it. Only such a wire
//! may be eliminated, so solutions of all the windows fit together into one of the whole.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use rayon::prelude::*;
use shardproof_kernels::checkpoint;

use crate::circom::{Constraints, Located, Term};
use crate::kept::{self, Keeper};
use crate::{
    KeptConstraints, Result,
    error::{ensure, malformed},
};

/// Several times SHA-256's compression function, whose rounds share words.
const MAX_CONSTRAINTS: usize = 1 << 17;
pub const MAX_TERMS: usize = 1 << 20;

pub struct Windows<'a> {
    r1cs: &'a dyn Constraints,
    pub all: Vec<&'a [Located]>,
    /// How many windows have each wire.
    users: Vec<AtomicU32>,
}

/// Constraints whose wires are numbered afresh, from the constant up.
pub struct Window {
    pub constraints: Vec<[Vec<Term>; 3]>,
    /// By variable, like the next.
    pub wires: Vec<u32>,
    pub is_private: Vec<bool>,
    /// At least one run.
    pub kept: Vec<KeptConstraints>,
}

impl<'a> Windows<'a> {
    pub fn cut(r1cs: &'a dyn Constraints, order: &'a [Located]) -> Result<Self> {
        let (mut all, mut start, mut terms) = (Vec::new(), 0, 0);
        for (at, &constraint) in order.iter().enumerate() {
            checkpoint();
            let (mut own, number, most) = (0, constraint.number, kept::MAX_TERMS);
            r1cs.wires_of(constraint, &mut |_| own += 1)?;
            ensure!(
                own <= most,
                "constraint {number} has {own} terms, and the quintic layout takes {most}: split it, \
                 or use another layout"
            );
            if at - start == MAX_CONSTRAINTS || terms + own > MAX_TERMS {
                all.push(&order[start..at]);
                (start, terms) = (at, 0);
            }
            terms += own;
        }
        all.extend((start < order.len()).then(|| &order[start..]));
        let users = Vec::from_iter((0..r1cs.wires()).map(|_| AtomicU32::new(0)));
        all.par_iter().try_for_each(|window| {
            let count = |wire: u32| _ = users[wire as usize].fetch_add(1, Relaxed);
            wires(r1cs, window).map(|wires| wires.into_iter().for_each(count))
        })?;
        Ok(Self { r1cs, all, users })
    }

    /// Rows outside every window have these wires, so they are private to none.
    pub fn share(&self, wires: &[u32]) {
        wires.iter().for_each(|&wire| self.users[wire as usize].store(u32::MAX, Relaxed));
    }

    pub fn read(&self, window: &[Located]) -> Result<Window> {
        let (wires, mut keeper) = (wires(self.r1cs, window)?, Keeper::default());
        let mut constraints = Vec::with_capacity(window.len());
        for &constraint in window {
            checkpoint();
            let mut sides = self.r1cs.read(constraint)?.map(|side| side.with_constant());
            keeper.push(constraint.number, &sides);
            for (wire, _) in sides.iter_mut().flatten() {
                // Another program may write to the file.
                let variable = wires.binary_search(wire);
                *wire = variable.map_err(|_| malformed!("the file has changed"))? as u32;
            }
            constraints.push(sides);
        }
        let is_private =
            |&wire: &u32| wire > self.r1cs.public() && self.users[wire as usize].load(Relaxed) == 1;
        let is_private = wires.iter().map(is_private).collect();
        Ok(Window { constraints, wires, is_private, kept: keeper.finish() })
    }
}

/// Rising, from the constant.
fn wires(r1cs: &dyn Constraints, window: &[Located]) -> Result<Vec<u32>> {
    checkpoint();
    let mut wires = vec![0];
    window
        .iter()
        .try_for_each(|&constraint| r1cs.wires_of(constraint, &mut |it| wires.push(it)))?;
    wires.sort_unstable();
    wires.dedup();
    Ok(wires)
}
