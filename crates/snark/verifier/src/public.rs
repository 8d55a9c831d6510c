//! Public inputs as snarkjs writes them: decimal strings.

use crate::{DecodeError, Fr};

/// The group's order has this many decimal digits.
const MAX_DIGITS: usize = 77;

/// Reads public inputs. A sign, a leading zero or an unreduced value is refused, so that a
/// statement has one spelling.
pub fn parse_public(strings: &[String]) -> Result<Vec<Fr>, DecodeError> {
    let parse = |(index, text): (usize, &String)| {
        canonical_decimal(text).ok_or(DecodeError::PublicInput(index))
    };
    strings.iter().enumerate().map(parse).collect()
}

/// Writes what [`parse_public`] reads.
pub fn format_public(public: &[Fr]) -> Vec<String> {
    public.iter().map(Fr::to_string).collect()
}

fn canonical_decimal(text: &str) -> Option<Fr> {
    if text.len() > MAX_DIGITS {
        return None;
    }
    text.parse::<Fr>().ok().filter(|value| value.to_string() == text)
}
