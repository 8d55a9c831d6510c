//! A signature's bytes.

use alloc::{string::String, vec::Vec};
use core::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

/// `r ‖ s ‖ v`, as Ethereum's `ecrecover` takes them. Text formats show it in hexadecimal.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Signature(pub [u8; 65]);

impl fmt::Debug for Signature {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "0x{}", hex::encode(self.0))
    }
}

impl Serialize for Signature {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        if out.is_human_readable() {
            out.collect_str(&format_args!("{self:?}"))
        } else {
            self.0.as_slice().serialize(out)
        }
    }
}

impl<'de> Deserialize<'de> for Signature {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let bytes = if input.is_human_readable() {
            let text = String::deserialize(input)?;
            hex::decode(text.trim_start_matches("0x")).map_err(D::Error::custom)?
        } else {
            Vec::deserialize(input)?
        };
        bytes.try_into().map(Self).map_err(|_| D::Error::custom("a signature has 65 bytes"))
    }
}
