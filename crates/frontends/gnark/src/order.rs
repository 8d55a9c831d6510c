//! Where the constraints of a reduced system go among the rows. Any order would be as sound.
//!
//! gnark tests all ranges and products at the end of its file. We move each test to the values that it
//! is about, so that they share a chunk, and the conversion can eliminate more wires.

use shardproof_circuit::{Constraints, Located, Result};

use crate::reduced::Reduced;

/// Sets the wire that each constraint goes near. It is given all of them, by number.
pub fn place(reduced: &Reduced, all: &mut [Located]) -> Result<()> {
    let (kept, added) = all.split_at_mut(reduced.kept.len());
    place_kept(reduced, kept)?;
    place_added(reduced, added)
}

/// A range check goes near its value, and not near its limbs.
fn place_kept(reduced: &Reduced, kept: &mut [Located]) -> Result<()> {
    let mut is_read = vec![false; reduced.wires() as usize];
    reduced.tables.iter().flat_map(|it| &it.reads).for_each(|&wire| is_read[wire as usize] = true);
    for at in kept {
        let mut highest = 0;
        reduced.wires_of(*at, &mut |wire| {
            highest = if is_read[wire as usize] { highest } else { highest.max(wire) }
        })?;
        at.highest_wire = if highest == 0 { at.highest_wire } else { highest };
    }
    Ok(())
}

/// Each goes near the last of the file's wires that it follows from. But a wire that others need is
/// defined where the first of those is.
fn place_added(reduced: &Reduced, added: &mut [Located]) -> Result<()> {
    let mut last = Vec::from_iter(0..reduced.system.wires());
    last.resize(reduced.wires() as usize, 0);
    for (at, own) in added.iter_mut().zip(&reduced.added) {
        let mut highest = 0;
        reduced.wires_of(*at, &mut |wire| highest = highest.max(last[wire as usize]))?;
        at.highest_wire = highest;
        reduced.defined_by(own).into_iter().for_each(|wire| last[wire as usize] = highest);
    }
    let mut needed = vec![None; last.len()];
    for (at, own) in added.iter_mut().zip(&reduced.added).rev() {
        let first = reduced.defined_by(own).and_then(|wire| needed[wire as usize]);
        let near = first.unwrap_or(at.highest_wire);
        at.highest_wire = near;
        reduced.wires_of(*at, &mut |wire| {
            let first = needed[wire as usize].get_or_insert(near);
            *first = near.min(*first);
        })?;
    }
    Ok(())
}
