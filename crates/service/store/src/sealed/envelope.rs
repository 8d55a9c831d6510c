//! What is stored for a value: `version ‖ deployment ‖ value ‖ checksum`.
//!
//! The checksum is BLAKE3 of the key's length (8 bytes, little endian), the key, and all that
//! precedes the checksum. Every later version keeps this frame, so that each can name the others.
//! Format 1 had no envelope, but also led with its number.

use std::fmt;

use blake3::OUT_LEN;

use super::head::is_read;
use crate::FORMAT;

/// Drawn at random when a metadata store and a bucket are first used together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Deployment(pub [u8; 16]);

/// An envelope whose checksum is right for its key.
pub struct Envelope<'a> {
    /// The format in which it was written.
    pub version: u8,
    /// Whose record it is.
    pub deployment: Deployment,
    /// The record itself.
    pub value: &'a [u8],
}

impl<'a> Envelope<'a> {
    /// `None` unless the bytes are whole, and were sealed for this key.
    pub fn open(key: &str, bytes: &'a [u8]) -> Option<Self> {
        let (body, sum) = bytes.split_last_chunk()?;
        let (&version, rest) = body.split_first()?;
        let (&deployment, value) = rest.split_first_chunk()?;
        let deployment = Deployment(deployment);
        (checksum(key, body) == *sum).then_some(Self { version, deployment, value })
    }

    /// The bytes to store under this key.
    pub fn seal(&self, key: &str) -> Vec<u8> {
        let mut bytes = [&[self.version], &self.deployment.0[..], self.value].concat();
        bytes.extend(checksum(key, &bytes));
        bytes
    }
}

impl Deployment {
    pub(super) fn seal(self, key: &str, value: &[u8]) -> Vec<u8> {
        Envelope { version: FORMAT, deployment: self, value }.seal(key)
    }

    /// The value, if this deployment stored these very bytes under `key`, in a format that we read.
    pub(super) fn unseal<'a>(self, key: &str, bytes: &'a [u8]) -> Option<&'a [u8]> {
        let Envelope { version, deployment, value } = Envelope::open(key, bytes)?;
        (is_read(version) && deployment == self).then_some(value)
    }
}

impl fmt::Display for Deployment {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:032x}", u128::from_be_bytes(self.0))
    }
}

fn checksum(key: &str, body: &[u8]) -> [u8; OUT_LEN] {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&(key.len() as u64).to_le_bytes()).update(key.as_bytes()).update(body);
    hasher.finalize().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_flip_cut_and_move_is_seen() {
        let ours = Deployment([7; 16]);
        let bytes = ours.seal("job/a/1", b"value");
        assert_eq!(ours.unseal("job/a/1", &bytes), Some(&b"value"[..]));
        assert_eq!(ours.unseal("job/a/2", &bytes), None);
        assert_eq!(Deployment([8; 16]).unseal("job/a/1", &bytes), None);
        for bit in 0..8 * bytes.len() {
            let mut flipped = bytes.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(ours.unseal("job/a/1", &flipped), None);
            assert_eq!(ours.unseal("job/a/1", &bytes[..bit / 8]), None);
        }
    }
}
