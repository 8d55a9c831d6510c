//! What .r1cs and .wtns files share: little-endian numbers, in sections of stated length.

use ark_bn254::Fr;
use ark_ff::{BigInt, BigInteger, PrimeField};

use crate::{
    Error, Result,
    error::{ensure, malformed},
};

/// The top 64 bits of each other prime that circom offers.
const OTHER_PRIMES: [(u64, &str); 7] = [
    (0x73ed_a753_299d_7d48, "BLS12-381, which is the default since circom 2.3"),
    (0x12ab_655e_9a2c_a556, "BLS12-377"),
    (0xffff_ffff_0000_0001, "Goldilocks"),
    (0x3064_4e72_e131_a029, "Grumpkin"),
    (0x4000_0000_0000_0000, "Pallas"),
    (0x4000_0000_0000_0000, "Vesta"),
    (0xffff_ffff_0000_0001, "secq256r1"),
];

/// `None` unless the number is below the modulus.
pub fn scalar_from_bytes(bytes: &[u8; 32]) -> Option<Fr> {
    Fr::from_bigint(number_from_bytes(bytes))
}

#[inline]
pub fn number_from_bytes(bytes: &[u8; 32]) -> BigInt<4> {
    let limbs = bytes.as_chunks().0;
    BigInt(std::array::from_fn(|i| u64::from_le_bytes(limbs[i])))
}

pub fn scalar_to_bytes(scalar: Fr) -> [u8; 32] {
    let mut bytes = [0; 32];
    bytes.copy_from_slice(scalar.into_bigint().0.map(u64::to_le_bytes).as_flattened());
    bytes
}

/// How a header section opens: the size of an element, then the modulus.
pub fn field_header() -> Vec<u8> {
    [32u32.to_le_bytes().to_vec(), Fr::MODULUS.to_bytes_le()].concat()
}

/// The bytes not yet read. No length in them is believed before the bytes are seen to be there.
#[derive(Clone, Copy)]
pub struct Cursor<'a>(pub &'a [u8]);

impl<'a> Cursor<'a> {
    /// The next so many bytes.
    pub fn take(&mut self, bytes: u64) -> Result<&'a [u8]> {
        let taken = usize::try_from(bytes).ok().and_then(|bytes| self.0.split_off(..bytes));
        taken.ok_or_else(|| malformed!("the file is cut off, or a length in it is wrong"))
    }

    /// The same, for a known number.
    pub fn array<const N: usize>(&mut self) -> Result<&'a [u8; N]> {
        Ok(&self.take(N as u64)?.as_chunks().0[0])
    }

    /// Little-endian.
    pub fn u32(&mut self) -> Result<u32> {
        self.array().copied().map(u32::from_le_bytes)
    }

    /// Little-endian.
    pub fn u64(&mut self) -> Result<u64> {
        self.array().copied().map(u64::from_le_bytes)
    }

    /// Reads the start of a file, and returns its number of sections.
    pub(crate) fn preamble(&mut self, magic: &str, version: u32) -> Result<u32> {
        if !self.0.starts_with(magic.as_bytes()) {
            return Err(Error::wrong_kind(format_args!("not a .{magic} file"), self.0));
        }
        self.take(4)?;
        let found = self.u32()?;
        ensure!(found == version, "a .{magic} file of version {found}; only {version} is read");
        self.u32()
    }

    /// Reads the next section's type and content.
    pub(crate) fn section(&mut self) -> Result<(u32, Self)> {
        let (kind, bytes) = (self.u32()?, self.u64()?);
        Ok((kind, Self(self.take(bytes)?)))
    }

    pub(crate) fn field_header(&mut self) -> Result<()> {
        let bytes = self.u32()?;
        Self(self.take(bytes.into()).unwrap_or_default()).check_prime()
    }

    /// Whether these bytes are our modulus.
    pub(crate) fn check_prime(self) -> Result<()> {
        let top = self.0.last_chunk().copied().map(u64::from_le_bytes);
        let known = OTHER_PRIMES.iter().find(|(bits, _)| Some(*bits) == top);
        let name = known.map(|(_, name)| format!(", that of {name}")).unwrap_or_default();
        ensure!(
            self.0 == Fr::MODULUS.to_bytes_le(),
            "the file is for another field than BN254's{name}: compile with circom's `--prime bn128`"
        );
        Ok(())
    }
}
