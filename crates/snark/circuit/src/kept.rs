//! Constraints of an R1CS that a circuit keeps beside its rows.
//!
//! The quintic layout eliminates wires and merges constraints. Its rows alone could neither notice a
//! wrong value in such a wire, nor say which constraint a witness breaks. So whoever slices a witness
//! checks it against the file's own constraints too. No proof depends on them.
//!
//! Circuits repeat their components, so a constraint is stored as the number of its *shape*, in which
//! each wire is a distance from the highest. That takes about two bytes a constraint.

mod check;
mod together;
mod wires;

use std::collections::HashMap;

use ark_bn254::Fr;
use ark_ff::{BigInt, Field, PrimeField};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::circom::scalar_to_bytes;
use crate::gate::MINUS_ONE;
use crate::row_block::BLOCK_ROWS;
use crate::{R1csLayout, Relation};

/// The most terms of a constraint that can be kept.
pub(crate) const MAX_TERMS: usize = 1 << 14;
/// A run is closed once it has so many terms, or may take so many bytes.
const FULL_TERMS: usize = 1 << 19;
const FULL_BYTES: usize = 320 << 10;
const UNITS: [Fr; 2] = [Fr::ONE, MINUS_ONE];

/// A run of an R1CS's constraints. It is decoded only when a witness is checked against it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptConstraints {
    last_wire: u32,
    packed: Bytes,
}

/// `check` reads these fields back, in this order.
#[derive(Default, Serialize)]
struct Packed {
    /// Numbered after the units.
    coefficients: Vec<[u8; 32]>,
    shapes: Vec<Shape>,
    /// The step to each constraint's shape from the one before.
    steps: Vec<i32>,
}

#[derive(Clone, PartialEq, Eq, Hash, Serialize)]
struct Shape {
    /// To the highest wire, from that of the constraint before.
    wire_step: i32,
    /// To its number from that of the last constraint of its kind. circom writes the linear ones last.
    number_step: i32,
    /// Each term's wire, as one more than its distance or 0 for the constant, and its coefficient's number.
    sides: [Vec<(u32, u32)>; 3],
}

impl KeptConstraints {
    /// The most bytes that a block of rows keeps.
    pub(crate) const BLOCK_BYTES: usize = 1 << 20;

    /// Whether circuits of this relation keep any.
    pub fn go_with(relation: &Relation) -> bool {
        R1csLayout::of(relation) == Some(R1csLayout::Quintic)
    }

    /// The most bytes that a circuit of so many rows keeps.
    pub fn max_bytes(relation: &Relation, rows: u64) -> u64 {
        let blocks = if Self::go_with(relation) { rows.div_ceil(BLOCK_ROWS as u64) } else { 0 };
        blocks * Self::BLOCK_BYTES as u64
    }

    /// Whether one block of rows may keep them all.
    pub(crate) fn fit_a_block<'a>(all: impl Iterator<Item = &'a Self> + Clone) -> bool {
        let bytes: usize = all.clone().map(|it| 16 + it.bytes()).sum();
        bytes <= Self::BLOCK_BYTES && all.count() <= 4
    }

    /// Appends them to the bytes of their rows.
    pub fn write_all(all: &[Self], out: &mut Vec<u8>) {
        all.iter().for_each(|it| _ = postcard::to_io(it, &mut *out).expect("it is memory"));
    }

    /// Accepts exactly what [`Self::write_all`] writes.
    pub fn read_all(bytes: &[u8]) -> Option<Vec<Self>> {
        let (mut all, mut unread, mut again) = (Vec::new(), bytes, Vec::new());
        while !unread.is_empty() {
            let next: Self;
            (next, unread) = postcard::take_from_bytes(unread).ok()?;
            // A few bytes must not stand for a whole structure again and again.
            (all.len() < 4 || all.len() * 8 < bytes.len()).then(|| all.push(next))?;
        }
        Self::write_all(&all, &mut again);
        (again == bytes).then_some(all)
    }

    /// The last value of a witness that they read.
    pub fn last_wire(&self) -> u32 {
        self.last_wire
    }

    /// The memory that they take.
    pub fn bytes(&self) -> usize {
        self.packed.len()
    }
}

/// The scalar that is *held* as these bytes, which is their number over `2^256`. `None` if the
/// number is not below the modulus.
#[inline]
pub fn held_as(bytes: &[u8; 32]) -> Option<Fr> {
    let number = BigInt(std::array::from_fn(|i| u64::from_le_bytes(bytes.as_chunks().0[i])));
    (number < Fr::MODULUS).then_some(Fr::new_unchecked(number))
}

fn kind([a, b, _]: &[Vec<(u32, u32)>; 3]) -> usize {
    usize::from(a.is_empty() || b.is_empty())
}

/// An empty constraint takes time too.
fn weight(sides: &[Vec<(u32, u32)>; 3]) -> usize {
    1 + sides.iter().map(Vec::len).sum::<usize>()
}

/// Packs constraints into runs, each of which fits a block of rows.
#[derive(Default)]
pub(crate) struct Keeper {
    done: Vec<KeptConstraints>,
    open: OpenRun,
}

#[derive(Default)]
struct OpenRun {
    packed: Packed,
    coefficients: HashMap<Fr, u32>,
    shapes: HashMap<Shape, u32>,
    /// Of the latest constraint, like the next two.
    shape: u32,
    highest: u32,
    numbers: [u32; 2],
    last_wire: u32,
    terms: usize,
    /// No less than `packed` takes.
    bytes: usize,
}

impl Keeper {
    /// `sides` have at most [`MAX_TERMS`] terms, in which wire 0 is the constant.
    pub fn push(&mut self, number: u32, sides: &[Vec<(u32, Fr)>; 3]) {
        let open = &mut self.open;
        let highest = sides.iter().flatten().map(|term| term.0).max().unwrap_or(0);
        let mut term = |&(wire, coefficient): &(u32, Fr)| {
            (if wire == 0 { 0 } else { 1 + highest - wire }, open.number_of(coefficient))
        };
        let sides = sides.each_ref().map(|side| side.iter().map(&mut term).collect());
        let step = |from: &mut u32, to: u32| to.wrapping_sub(std::mem::replace(from, to)) as i32;
        let (terms, number_step) = (weight(&sides), step(&mut open.numbers[kind(&sides)], number));
        let shape = Shape { wire_step: step(&mut open.highest, highest), number_step, sides };
        let shape = *open.shapes.entry(shape).or_insert_with_key(|shape| {
            open.bytes += 16 + 8 * terms;
            open.packed.shapes.push(shape.clone());
            open.packed.shapes.len() as u32 - 1
        });
        let step = step(&mut open.shape, shape);
        open.packed.steps.push(step);
        open.bytes += if step.abs() < 64 { 1 } else { 3 };
        (open.terms, open.last_wire) = (open.terms + terms, open.last_wire.max(highest));
        if open.terms >= FULL_TERMS || open.bytes >= FULL_BYTES {
            self.close();
        }
    }

    pub fn finish(mut self) -> Vec<KeptConstraints> {
        self.close();
        self.done
    }

    fn close(&mut self) {
        let OpenRun { packed, last_wire, terms, .. } = std::mem::take(&mut self.open);
        let packed = postcard::to_stdvec(&packed).expect("writing to memory cannot fail").into();
        self.done.extend((terms > 0).then_some(KeptConstraints { last_wire, packed }));
    }
}

impl OpenRun {
    fn number_of(&mut self, coefficient: Fr) -> u32 {
        if let Some(unit) = UNITS.iter().position(|unit| *unit == coefficient) {
            return unit as u32;
        }
        *self.coefficients.entry(coefficient).or_insert_with(|| {
            self.bytes += 32;
            self.packed.coefficients.push(scalar_to_bytes(coefficient));
            (UNITS.len() + self.packed.coefficients.len() - 1) as u32
        })
    }
}
