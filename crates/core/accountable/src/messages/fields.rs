//! Byte strings of any length inside a canonical encoding: each follows its length, which is
//! eight bytes, big-endian.

use alloc::vec::Vec;
use shardproof_verifier::DecodeError;
use shardproof_verifier::encoding::Reader;

pub(crate) fn write_field(out: &mut Vec<u8>, field: &[u8]) {
    out.extend((field.len() as u64).to_be_bytes());
    out.extend_from_slice(field);
}

pub(crate) fn read_field<'a>(from: &mut Reader<'a>) -> Result<&'a [u8], DecodeError> {
    let length = usize::try_from(u64::from_be_bytes(from.bytes()?)).unwrap_or(usize::MAX);
    let (field, rest) = from.rest().split_at_checked(length).ok_or(DecodeError::Truncated)?;
    *from = Reader::new(rest);
    Ok(field)
}
