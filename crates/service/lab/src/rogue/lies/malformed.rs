//! Signed bytes that are no answer at all.

use super::{Forgery, from_truth};

pub(in crate::rogue) fn forge() -> Forgery {
    from_truth(|work, truth| {
        let mut bytes = truth.to_bytes();
        match work.request.digest().0[0] % 4 {
            0 => bytes.clear(),
            1 => bytes.truncate(bytes.len() - 1),
            2 => bytes.push(0),
            // The right length, of numbers that are in neither field.
            _ => bytes[1..].fill(0xff),
        }
        bytes
    })
}
