//! A slice's bytes: a list of scalars in which zeros, ones and small numbers of either sign take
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

pub(crate) fn max_bytes(values: u64) -> u64 {
    MAGIC.len() as u64 + values.div_ceil(4) + 32 * values
}

pub(crate) fn pack(count: usize, values: impl Iterator<Item = Fr>) -> Vec<u8> {
    let mut out = MAGIC.to_vec();
    out.resize(MAGIC.len() + count.div_ceil(4), 0);
    for (index, value) in values.enumerate() {
        let tag = if value == Fr::ZERO {
            ZERO
        } else if value == Fr::ONE {
            ONE
        } else {
            write_number(&mut out, value.into_bigint())
        };
        out[MAGIC.len() + index / 4] |= tag << (index % 4 * 2);
    }
    out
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

/// `None` unless the slice holds exactly `count` values.
pub(crate) fn unpack(slice: &[u8], count: usize) -> Option<Vec<Fr>> {
    let (tags, mut rest) = slice.strip_prefix(MAGIC)?.split_at_checked(count.div_ceil(4))?;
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
    (rest.is_empty() && (count..4 * tags.len()).all(|index| tag(index) == ZERO)).then_some(given)
}

#[cfg(test)]
mod tests {
    use shardproof_laws::proptest::collection::vec;
    use shardproof_laws::values::scalar;
    use shardproof_laws::{Codec, for_all};

    use super::*;

    /// A small value may be written in full, too. A slice is named by its bytes, not by its values.
    #[test]
    fn slices_round_trip() {
        let decode = |like: &Vec<Fr>, slice: &[u8]| unpack(slice, like.len());
        Codec::shaped(|values: &Vec<Fr>| pack(values.len(), values.iter().copied()), decode)
            .round_trips(vec(scalar(), 0..40));
    }

    #[test]
    fn no_slice_is_longer_than_its_bound() {
        for_all(vec(scalar(), 0..10), |values| {
            let bound = max_bytes(values.len() as u64);
            assert!(pack(values.len(), values.into_iter()).len() as u64 <= bound);
        });
    }
}
