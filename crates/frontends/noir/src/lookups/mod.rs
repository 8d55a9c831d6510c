//! Bitwise work by lookups, for programs that are mostly made of it.
//!
//! A *spread* word has one bit in each octal digit. Adding such words adds their bits place by place,
//! and a table then turns each digit into the bit that is wanted. All of it is one operation,
//! [`System::map`].

pub mod estimate;
pub mod hashes;
pub mod rows;

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, Field, PrimeField};
use shardproof_circuit::lookup_layout::LANES;

use self::rows::{INPUT_TERMS, LookupRow};
use crate::gadgets::bits::{MAX_BITS, power_of_two};
use crate::system::{Sum, System};

/// The bits in a digit.
const BINARY: usize = 1;
const OCTAL: usize = 3;
pub const MAX_SPREAD: usize = MAX_BITS / OCTAL;

/// A function of each digit of a number.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Table {
    from: usize,
    to: usize,
    /// For each digit that the input may have.
    results: &'static [u8],
    /// The most digits that one lookup takes.
    widest: usize,
}

impl Table {
    pub const SPREAD: Self = Self { from: BINARY, to: OCTAL, results: &[0, 1], widest: 11 };
    pub const PARITY: Self = Self { from: OCTAL, to: BINARY, results: &[0, 1, 0, 1], widest: 6 };
    /// The majority of three bits, and so the AND of two.
    pub const CARRY: Self = Self { results: &[0, 0, 1, 1], ..Self::PARITY };
    const SPREAD_PARITY: Self = Self { to: OCTAL, ..Self::PARITY };
    const SPREAD_PARITY_OF_FIVE: Self =
        Self { results: &[0, 1, 0, 1, 0, 1], widest: 4, ..Self::SPREAD_PARITY };
    /// `a ^ (!b & c)`, from `3 − 2a + b − c`.
    const SPREAD_CHI: Self = Self { results: &[0, 1, 1, 0, 0], ..Self::SPREAD_PARITY };

    fn apply(self, input: u64, digits: usize) -> u64 {
        let digit = |at| (input >> (at * self.from)) as usize % (1 << self.from);
        let result = |at| u64::from(*self.results.get(digit(at)).unwrap_or(&0)) << (at * self.to);
        (0..digits).map(result).sum()
    }

    /// Every input of so many digits, with its output.
    fn entries(self, digits: usize) -> impl Iterator<Item = [u64; 2]> {
        let base = self.results.len() as u64;
        (0..base.pow(digits as u32)).map(move |number| {
            let digit = |at| (number / base.pow(at as u32) % base) << (at * self.from);
            let input = (0..digits).map(digit).sum();
            [input, self.apply(input, digits)]
        })
    }
}

/// Of a word's digits, towards the lowest.
#[derive(Clone, Copy)]
pub enum Move {
    Rotate(usize),
    Shift(usize),
}

pub const IN_PLACE: &[Move] = &[Move::Rotate(0)];

/// What one lookup takes of a word, and the weights of its input and its output.
#[derive(Clone, Copy, Default)]
pub struct Piece {
    start: usize,
    digits: usize,
    weights: [Fr; 2],
}

/// No move parts the digits of a piece.
fn pieces(table: Table, digits: usize, moves: &[Move]) -> Vec<Piece> {
    let (mut pieces, mut start) = (Vec::new(), 0);
    while start < digits {
        let cuts = moves.iter().map(|&(Move::Rotate(by) | Move::Shift(by))| by);
        let end =
            cuts.filter(|&cut| cut > start).fold(digits.min(start + table.widest), usize::min);
        let places = moves.iter().filter_map(|it| match *it {
            Move::Rotate(by) => Some((start + digits - by) % digits),
            Move::Shift(by) => start.checked_sub(by),
        });
        let moved = places.map(|place| power_of_two(place * table.to)).sum();
        let weights = [power_of_two(start * table.from), moved];
        pieces.push(Piece { start, digits: end - start, weights });
        start = end;
    }
    pieces.resize(pieces.len().max(1).next_multiple_of(LANES), Piece::default());
    pieces
}

impl System {
    /// Requires that `input` has so many digits, each of which the table takes. The table makes a
    /// word of them, and this gives the sum of a copy of that word for each of the `moves`.
    pub fn map(&mut self, table: Table, input: &Sum, digits: usize, moves: &[Move]) -> Sum {
        assert!(digits * table.from <= MAX_BITS, "so many digits could wrap around");
        let number = input.value().into_bigint();
        let mut rest =
            if input.most_terms() > INPUT_TERMS { self.name(input.clone()) } else { input.clone() };
        let (pieces, mut so_far, mut total) = (pieces(table, digits, moves), None, Fr::ZERO);
        let rows = pieces.as_chunks::<LANES>().0;
        for (at, &pieces) in rows.iter().enumerate() {
            let mut left = rest.value();
            let pairs = pieces.map(|Piece { start, digits, weights }| {
                let input =
                    (number >> (start * table.from) as u32).0[0] % (1 << (digits * table.from));
                let output = table.apply(input, digits);
                left -= weights[0] * Fr::from(input);
                total += weights[1] * Fr::from(output);
                [input, output].map(|value| self.wire(value.into()))
            });
            let left_over = (at + 1 < rows.len()).then(|| self.wire(left.into_bigint()));
            let output = self.wire(total.into_bigint());
            if let Some(rows) = self.lookup_rows() {
                rows.push(LookupRow {
                    table,
                    pieces,
                    pairs,
                    input: rest,
                    left_over,
                    so_far,
                    output,
                });
            }
            (rest, so_far) = (self.sum(left, 1, left_over.map(|it| (it, Fr::ONE))), Some(output));
        }
        self.sum(total, 1, so_far.map(|it| (it, Fr::ONE)))
    }

    /// Requires `input < 2^bits`.
    pub fn look_up_range(&mut self, input: &Sum, bits: usize) {
        self.map(Table::SPREAD, input, bits, &[]);
    }

    /// The same, and gives its spread form.
    pub fn spread(&mut self, input: &Sum, bits: usize) -> Sum {
        self.map(Table::SPREAD, input, bits, IN_PLACE)
    }
}
