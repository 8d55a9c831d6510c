//! A slice's bytes: lists of scalars in which zeros, ones and small numbers of either sign take
//! little room. `docs/chunks.md` has the format.

use ark_ff::{AdditiveGroup, BigInt, BigInteger, Field, PrimeField};
use shardproof_verifier::Fr;

use crate::words;

const MAGIC: &[u8; 8] = b"SPslice1";

const ZERO: u8 = 0;
const ONE: u8 = 1;
const SMALL: u8 = 2;
const FULL: u8 = 3;
/// In the first byte of a small value, beside the length of its magnitude.
const NEGATIVE: u8 = 0x80;

/// What a slice holds.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Slice {
    /// The given values and then the counts. The shard says how many.
    pub values: Vec<Fr>,
    /// The outputs of the divisions whose divisor is zero, in the order of the steps.
    pub exceptions: Vec<Fr>,
}

/// For so many values and exceptions together.
pub(crate) fn max_bytes(values: u64) -> u64 {
    (MAGIC.len() + size_of::<u32>()) as u64 + values.div_ceil(4) + 1 + 32 * values
}

impl Slice {
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut list = List::of_values(self.values.len());
        self.values.iter().for_each(|&value| list.push(value));
        list.finish(&self.exceptions)
    }

    /// `None` unless it holds exactly `count` values, and at most so many exceptions.
    pub fn from_bytes(bytes: &[u8], count: usize, most_exceptions: usize) -> Option<Self> {
        let mut rest = bytes.strip_prefix(MAGIC)?;
        let mut slice = Self { values: unpack(&mut rest, count)?, exceptions: Vec::new() };
        if !rest.is_empty() {
            let count = u32::from_le_bytes(*rest.split_off(..4)?.first_chunk()?) as usize;
            (1..=most_exceptions).contains(&count).then_some(())?;
            slice.exceptions = unpack(&mut rest, count)?;
        }
        rest.is_empty().then_some(slice)
    }
}

/// A slice whose last list is being written.
pub(crate) struct List {
    out: Vec<u8>,
    /// The place of the next tag, in quarters of a byte.
    next_tag: usize,
}

impl List {
    /// Begins a slice, for which exactly so many values will be pushed.
    pub fn of_values(count: usize) -> Self {
        Self::after(MAGIC.to_vec(), count)
    }

    fn after(mut out: Vec<u8>, count: usize) -> Self {
        let tags = out.len();
        out.resize(tags + count.div_ceil(4), 0);
        Self { out, next_tag: 4 * tags }
    }

    pub fn push(&mut self, value: Fr) {
        self.push_number(match value {
            _ if value == Fr::ZERO => BigInt::zero(),
            _ if value == Fr::ONE => BigInt::one(),
            _ => value.into_bigint(),
        });
    }

    /// It must be below the modulus.
    #[inline(always)]
    pub fn push_number(&mut self, number: BigInt<4>) {
        let tag = match number.0 {
            [bit @ (0 | 1), 0, 0, 0] => [ZERO, ONE][bit as usize],
            _ => write_number(&mut self.out, number),
        };
        self.out[self.next_tag / 4] |= tag << (self.next_tag % 4 * 2);
        self.next_tag += 1;
    }

    pub fn finish(mut self, exceptions: &[Fr]) -> Vec<u8> {
        if !exceptions.is_empty() {
            self.out.extend((exceptions.len() as u32).to_le_bytes());
            self = Self::after(self.out, exceptions.len());
            exceptions.iter().for_each(|&value| self.push(value));
        }
        self.out
    }
}

fn write_number(out: &mut Vec<u8>, number: BigInt<4>) -> u8 {
    let mut negated = Fr::MODULUS;
    negated.sub_with_borrow(&number);
    let (sign, magnitude) = match (number.0, negated.0) {
        ([low, high, 0, 0], _) => (0, u128::from(high) << 64 | u128::from(low)),
        (_, [low, high, 0, 0]) => (NEGATIVE, u128::from(high) << 64 | u128::from(low)),
        (limbs, _) => {
            out.extend(limbs.map(u64::to_le_bytes).as_flattened());
            return FULL;
        }
    };
    let length = magnitude.ilog2() as u8 / 8 + 1;
    out.push(sign | length);
    out.extend(&magnitude.to_le_bytes()[..length.into()]);
    SMALL
}

fn unpack(rest: &mut &[u8], count: usize) -> Option<Vec<Fr>> {
    let tags = rest.split_off(..count.div_ceil(4))?;
    let tag = |index: usize| tags[index / 4] >> (index % 4 * 2) & 3;
    let mut given = Vec::with_capacity(count);
    for index in 0..count {
        given.push(match tag(index) {
            tag @ (ZERO | ONE) => Fr::new_unchecked(tag.into()),
            SMALL => {
                let head = *rest.split_off_first()?;
                let (length, mut magnitude) = (usize::from(head & !NEGATIVE), [0; 32]);
                magnitude[..16].get_mut(..length)?.copy_from_slice(rest.split_off(..length)?);
                let magnitude = words::held_as(&magnitude)?;
                if head & NEGATIVE == 0 { magnitude } else { -magnitude }
            }
            _ => words::held_as(rest.split_off(..32)?.first_chunk()?)?,
        });
    }
    words::convert(&mut given);
    (count..4 * tags.len()).all(|index| tag(index) == ZERO).then_some(given)
}

#[cfg(test)]
mod tests {
    use shardproof_laws::proptest::{collection::vec, strategy::Strategy};
    use shardproof_laws::values::scalar;
    use shardproof_laws::{Codec, for_all};

    use super::*;

    fn slices(most: usize) -> impl Strategy<Value = Slice> {
        (vec(scalar(), 0..most), vec(scalar(), 0..6))
            .prop_map(|(values, exceptions)| Slice { values, exceptions })
    }

    /// A small value may be written in full, too. A slice is named by its bytes, not by its values.
    #[test]
    fn slices_round_trip() {
        let decode = |like: &Slice, bytes: &[u8]| Slice::from_bytes(bytes, like.values.len(), 5);
        Codec::shaped(Slice::to_bytes, decode).round_trips(slices(40));
    }

    #[test]
    fn no_slice_is_longer_than_its_bound() {
        for_all(slices(10), |slice| {
            let bound = max_bytes((slice.values.len() + slice.exceptions.len()) as u64);
            assert!(slice.to_bytes().len() as u64 <= bound);
        });
    }
}
