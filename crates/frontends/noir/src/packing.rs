//! Noir's readers unpack whatever they are given, so its size is checked first.

use std::io::{self, Read};

use flate2::read::MultiGzDecoder;

use crate::error::{Result, malformed};

pub const MAX_UNPACKED_BYTES: u64 = 1 << 30;

/// Damage is left for the reader to name.
pub fn bounded(gzip: &[u8]) -> Result<&[u8]> {
    let mut unpacked = MultiGzDecoder::new(gzip).take(MAX_UNPACKED_BYTES + 1);
    match io::copy(&mut unpacked, &mut io::sink()) {
        Ok(bytes) if bytes > MAX_UNPACKED_BYTES => Err(malformed!("it unpacks to more than 1 GiB")),
        _ => Ok(gzip),
    }
}
