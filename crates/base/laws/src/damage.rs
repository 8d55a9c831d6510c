//! The ways in which bytes are damaged.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};

/// Tags, counts and lengths are mostly this near an end, and so are hit on purpose.
const HEADER_BYTES: usize = 128;

/// Drawing a value can take curve arithmetic, so each is damaged in many ways.
const MAX_COPIES: usize = 32;

/// How to make damaged copies of some bytes.
#[derive(Clone, Debug)]
pub enum Copies {
    Random(Vec<Vec<Damage>>),
    /// Chance seldom puts one small field just out of its range, and leaves all else alone.
    EachByteOfTheHeader,
}

pub fn copies() -> impl Strategy<Value = Copies> {
    prop_oneof![
        39 => vec(vec(damage(), 1..4), 1..MAX_COPIES).prop_map(Copies::Random),
        1 => Just(Copies::EachByteOfTheHeader),
    ]
}

impl Copies {
    pub fn of(&self, bytes: &[u8]) -> Vec<Vec<u8>> {
        let nudged = |at: usize, step| {
            let mut copy = bytes.to_vec();
            copy[at] = copy[at].wrapping_add_signed(step);
            copy
        };
        let damaged = |damages: &Vec<Damage>| {
            damages.iter().fold(bytes.to_vec(), |copy, damage| damage.apply(copy))
        };
        match self {
            Self::Random(copies) => copies.iter().map(damaged).collect(),
            Self::EachByteOfTheHeader => (0..bytes.len().min(HEADER_BYTES))
                .flat_map(|at| [-1, 1, 2, i8::MIN].map(|step| nudged(at, step)))
                .collect(),
        }
    }
}

#[derive(Clone, Debug)]
pub struct Damage {
    at: Offset,
    edit: Edit,
}

#[derive(Clone, Debug)]
enum Offset {
    Anywhere(Index),
    NearStart(Index),
    NearEnd(Index),
}

#[derive(Clone, Debug)]
enum Edit {
    FlipBit(u8),
    Add(i8),
    Fill { byte: u8, length: usize },
    Insert(Vec<u8>),
    Remove(usize),
    Repeat(usize),
    Truncate,
    Append(Vec<u8>),
}

fn damage() -> impl Strategy<Value = Damage> {
    let at = prop_oneof![
        2 => any::<Index>().prop_map(Offset::Anywhere),
        1 => any::<Index>().prop_map(Offset::NearStart),
        1 => any::<Index>().prop_map(Offset::NearEnd),
    ];
    // The sizes of integers, scalars and points.
    let length = || select(&[1usize, 2, 4, 8, 32, 64][..]);
    let byte = || prop_oneof![Just(0), Just(0xff), any::<u8>()];
    let edit = prop_oneof![
        4 => (0..8u8).prop_map(Edit::FlipBit),
        2 => (-2..=2i8).prop_map(Edit::Add),
        3 => (byte(), length()).prop_map(|(byte, length)| Edit::Fill { byte, length }),
        1 => vec(byte(), 1..5).prop_map(Edit::Insert),
        1 => length().prop_map(Edit::Remove),
        1 => length().prop_map(Edit::Repeat),
        1 => Just(Edit::Truncate),
        1 => vec(byte(), 1..5).prop_map(Edit::Append),
    ];
    (at, edit).prop_map(|(at, edit)| Damage { at, edit })
}

impl Damage {
    fn apply(&self, mut bytes: Vec<u8>) -> Vec<u8> {
        let (whole, near) = (bytes.len().max(1), bytes.len().clamp(1, HEADER_BYTES));
        let mut tail = bytes.split_off(match &self.at {
            Offset::Anywhere(index) => index.index(whole),
            Offset::NearStart(index) => index.index(near),
            Offset::NearEnd(index) => whole - 1 - index.index(near),
        });
        match &self.edit {
            Edit::FlipBit(bit) => tail.iter_mut().take(1).for_each(|byte| *byte ^= 1 << bit),
            Edit::Add(step) => {
                tail.iter_mut().take(1).for_each(|byte| *byte = byte.wrapping_add_signed(*step))
            }
            Edit::Fill { byte, length } => {
                tail.iter_mut().take(*length).for_each(|old| *old = *byte)
            }
            Edit::Insert(more) => bytes.extend(more),
            Edit::Remove(length) => drop(tail.drain(..tail.len().min(*length))),
            Edit::Repeat(length) => bytes.extend(tail.iter().take(*length)),
            Edit::Truncate => tail.clear(),
            Edit::Append(more) => tail.extend(more),
        }
        [bytes, tail].concat()
    }
}
