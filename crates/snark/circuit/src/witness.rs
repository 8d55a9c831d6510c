//! A witness in circom's .wtns format or among [interleaved](crate::Interleaved) ones, read in place.

use std::{
    fs::File,
    ops::{Range, RangeInclusive},
    path::Path,
    sync::Arc,
};

use ark_bn254::Fr;
use ark_ff::{Field, PrimeField};
use bytes::Bytes;
use shardproof_kernels::{map_file, prefetch};

use crate::{
    Error, PinnedFile, Result,
    circom::{Cursor, field_header, number_from_bytes, scalar_from_bytes, scalar_to_bytes},
    error::{ensure, malformed},
    held_as,
    interleaved::Lane,
    pinned::{Block, Blocks, Fingerprints, Pinned},
};

const VERSION: u32 = 2;
const HEADER_SECTION: u32 = 1;
const VALUES_SECTION: u32 = 2;

/// Cheap to clone. A value is checked to be below the modulus when it is read.
#[derive(Clone)]
pub struct Witness {
    values: Values,
    declared_len: u32,
}

#[derive(Clone)]
enum Values {
    /// Those of a file that have arrived.
    File(Bytes, Option<Arc<Pinned>>),
    Lane(Arc<Lane>),
}

impl Witness {
    /// Value `i` is the 32 bytes at `HEADER_BYTES + 32 i`, little-endian.
    pub const HEADER_BYTES: u64 = 76;

    /// Maps the file, which must not be rewritten while the witness is in use.
    pub fn open(path: impl AsRef<Path>) -> Result<Self> {
        Self::from_bytes(Bytes::from_owner(map_file(&File::open(path)?)?))
    }

    /// Like [`Self::open`], for a file that may be rewritten. [`Self::get`] and [`Self::reader`] give
    /// a value only as it was when the `fingerprints` were made.
    pub fn open_pinned(
        path: impl AsRef<Path>,
        fingerprints: impl Into<Arc<Fingerprints>>,
    ) -> Result<Self> {
        let file = Bytes::from_owner(map_file(&File::open(path)?)?);
        let pinned = Pinned::new(file.clone(), fingerprints.into()).into();
        Ok(Self::from_bytes(file)?.pinned_by(pinned))
    }

    fn pinned_by(mut self, pinned: Arc<Pinned>) -> Self {
        if let Values::File(_, own) = &mut self.values {
            *own = Some(pinned);
        }
        self
    }

    pub(crate) fn of_lane(lane: Lane) -> Self {
        Self { declared_len: lane.all.wires(), values: Values::Lane(lane.into()) }
    }

    #[inline(always)]
    pub(crate) fn lane(&self) -> Option<&Lane> {
        if let Values::Lane(lane) = &self.values { Some(lane) } else { None }
    }

    /// Whether a read has failed because the file differed from its fingerprints.
    pub fn has_changed(&self) -> bool {
        matches!(&self.values, Values::File(_, Some(pinned)) if pinned.has_changed())
    }

    /// Like [`Self::open_pinned`], for some of several files of so many `bytes` that were laid end to
    /// end. They share one mapping.
    pub fn open_parts(file: &PinnedFile, bytes: usize, parts: Range<usize>) -> Result<Vec<Self>> {
        let (pinned, end) = (Arc::new(file.map()?), parts.end * bytes);
        ensure!(end <= pinned.file().len(), "the file ends before byte {end}");
        let open = |part| {
            let unpinned = Self::from_bytes(pinned.file().slice(part * bytes..(part + 1) * bytes))?;
            Ok(unpinned.pinned_by(pinned.clone()))
        };
        parts.map(open).collect()
    }

    /// The length of a .wtns file that has so many values.
    pub fn file_bytes(values: u32) -> u64 {
        Self::HEADER_BYTES + 32 * u64::from(values)
    }

    /// Reads the content of a .wtns file.
    pub fn from_bytes(bytes: impl Into<Bytes>) -> Result<Self> {
        Self::from_start(bytes.into())?.whole()
    }

    /// `values` are those at addresses 1 and up: the constant is put before them.
    pub fn from_values(values: &[Fr]) -> Self {
        let all = [Fr::ONE].iter().chain(values).flat_map(|value| scalar_to_bytes(*value));
        let declared_len = u32::try_from(values.len() + 1).expect("addresses have 32 bits");
        Self { values: Values::File(all.collect(), None), declared_len }
    }

    /// Reads the start of a .wtns file that is still arriving, which must include the header.
    pub fn from_start(bytes: Bytes) -> Result<Self> {
        let mut file = Cursor(&bytes);
        let sections = file.preamble("wtns", VERSION)?;
        // Any other section may be longer than what has arrived.
        let first = Cursor(file.0).u32()?;
        ensure!(
            first == HEADER_SECTION,
            "the first section of a .wtns file must be its header, and this one has type {first}"
        );
        let (_, mut header) = file.section()?;
        header.field_header()?;
        let declared_len = header.u32()?;
        let (second, value_bytes) = (file.u32()?, file.u64()?);
        ensure!(
            (sections, second) == (2, VALUES_SECTION) && header.0.is_empty(),
            "a .wtns file has a header and then the values, and this one does not"
        );
        ensure!(
            value_bytes == 32 * u64::from(declared_len) && file.0.len() as u64 <= value_bytes,
            "the witness's header claims {declared_len} values, which is not what the file holds"
        );
        let witness = Self { values: Values::File(bytes.slice_ref(file.0), None), declared_len };
        // Gates take circom's constant to be 1, so no gate would notice another value here.
        ensure!(
            declared_len > 0 && (witness.available() == 0 || witness.get(0)? == Fr::ONE),
            "a witness starts with the constant 1, and this one does not"
        );
        Ok(witness)
    }

    fn whole(self) -> Result<Self> {
        let (available, declared) = (self.available(), self.declared_len);
        ensure!(
            available == declared,
            "the witness is cut off at {available} of {declared} values"
        );
        Ok(self)
    }

    /// The number of values in the whole witness, the constant included.
    pub fn declared_len(&self) -> u32 {
        self.declared_len
    }

    /// Whether it has as many values as its circuit takes.
    pub fn check_len(&self, needs: u32) -> Result<()> {
        let has = self.declared_len;
        ensure!(
            has == needs,
            "the witness has {has} values and the circuit takes {needs}: is it for this circuit?"
        );
        Ok(())
    }

    /// The number of values that can be read. It is less only after [`Witness::from_start`].
    pub fn available(&self) -> u32 {
        self.lane().map_or_else(|| self.words().len() as u32, |_| self.declared_len)
    }

    /// The available values as they are in the file: little-endian, and not checked. An interleaved
    /// witness is copied for this.
    pub fn words(&self) -> &[[u8; 32]] {
        match &self.values {
            Values::File(bytes, _) => bytes.as_chunks().0,
            Values::Lane(lane) => lane.words(),
        }
    }

    /// The value at this address. It is an error if there is none.
    pub fn get(&self, address: u32) -> Result<Fr> {
        self.reader(scalar_from_bytes)(address)
    }

    /// Gives the value at an address as `decode` makes it of its word, which must be below the modulus.
    #[inline]
    pub fn reader(
        &self,
        decode: impl Fn(&[u8; 32]) -> Option<Fr>,
    ) -> impl FnMut(u32) -> Result<Fr> {
        let mut last = Block::NONE;
        move |address| {
            let value = match &self.values {
                Values::File(_, Some(pinned)) => {
                    let word =
                        self.words().get(address as usize).ok_or_else(|| missing(address))?;
                    decode(&pinned.word(word, &mut last).ok_or_else(|| changed(address))?)
                }
                _ => decode(&self.word(address).ok_or_else(|| missing(address))?),
            };
            value.ok_or_else(|| Self::unreduced(address))
        }
    }

    /// As it is written, and not compared with any fingerprint.
    #[inline(always)]
    fn word(&self, address: u32) -> Option<[u8; 32]> {
        match &self.values {
            Values::File(bytes, _) => bytes.as_chunks().0.get(address as usize).copied(),
            Values::Lane(lane) => lane.word(address),
        }
    }

    /// Starts bringing these values of a file into the processor's cache.
    #[inline(always)]
    pub(crate) fn prefetch(&self, addresses: Range<usize>) {
        let Values::File(bytes, pinned) = &self.values else { return };
        // A cache line holds two, and whole blocks are compared.
        let lines = (addresses.start.saturating_sub(2)..addresses.end + 2).step_by(2);
        lines.for_each(|address| prefetch(bytes.as_chunks::<32>().0, address));
        pinned.iter().for_each(|it| it.prefetch(bytes, 32 * addresses.end));
    }

    /// Appends up to 32 values as they are [held](held_as). It is quicker than a reader.
    pub(crate) fn append_held(
        &self,
        addresses: RangeInclusive<u32>,
        out: &mut Vec<Fr>,
    ) -> Result<()> {
        let (start, last) = addresses.clone().into_inner();
        if let Some(Lane { all, number, .. }) = self.lane() {
            let mut each = addresses.map(|it| all.held(it, *number).ok_or_else(|| missing(it)));
            return each.try_for_each(|value| value.map(|it| out.push(it)));
        }
        let words = self.words().get(start as usize..=last as usize);
        let mut words = words.ok_or_else(|| missing(start.max(self.available())))?;
        let mut blocks = Blocks::EMPTY;
        if let Values::File(_, Some(pinned)) = &self.values {
            let copy = pinned.copy(words.as_flattened(), &mut blocks);
            words = copy.ok_or_else(|| changed(start))?.as_chunks().0;
        }
        for (word, address) in words.iter().zip(addresses) {
            let Some(value) = held_as(word) else { return Err(Self::unreduced(address)) };
            out.push(value);
        }
        Ok(())
    }

    /// Whether every value is below the modulus, also those that no gate reads.
    pub fn check_values(&self) -> Result<()> {
        let words = if self.lane().is_some() { &[] } else { self.words() };
        let first = words.iter().position(|word| number_from_bytes(word) >= Fr::MODULUS);
        // Reading it tells a wrong value from a file that has changed.
        first.map_or(Ok(()), |address| self.get(address as u32).map(drop))
    }

    /// Says that the value at this address is not below the modulus.
    pub fn unreduced(address: u32) -> Error {
        malformed!("value {address} of the witness is not below the modulus")
    }

    /// Like [`Self::public`], as decimal numbers that need not be below the modulus.
    pub fn public_as_written(&self, count: u32) -> Result<Vec<String>> {
        let words: Option<Vec<_>> = (1..=count).map(|address| self.word(address)).collect();
        let words = words.ok_or_else(|| malformed!("the witness has no value {count}"))?;
        Ok(words.iter().map(|word| number_from_bytes(word).to_string()).collect())
    }

    /// The public inputs of a circuit that has `count` of them.
    pub fn public(&self, count: u32) -> Result<Vec<Fr>> {
        (1..=count).map(|address| self.get(address)).collect()
    }

    /// The content of a .wtns file.
    pub fn to_bytes(&self) -> Vec<u8> {
        [&header(self.declared_len)[..], self.words().as_flattened()].concat()
    }

    /// How a .wtns file of so many values begins.
    pub fn header(values: u32) -> Vec<u8> {
        header(values)
    }

    /// Whether this prime, little-endian, is the one whose witnesses can be proved.
    pub fn check_prime(prime: &[u8]) -> Result<()> {
        Cursor(prime).check_prime()
    }

    /// Writes it as a .wtns file.
    pub fn write_to(&self, path: impl AsRef<Path>) -> Result<()> {
        Ok(std::fs::write(path, self.to_bytes())?)
    }
}

fn missing(address: u32) -> Error {
    malformed!("the witness has no value {address}")
}

fn changed(address: u32) -> Error {
    malformed!("the witness has changed at or near value {address}")
}

/// All that comes before the values in a file that has `len` of them.
pub(crate) fn header(len: u32) -> Vec<u8> {
    let content = [field_header(), len.to_le_bytes().to_vec()].concat();
    [
        &b"wtns"[..],
        &VERSION.to_le_bytes(),
        &2u32.to_le_bytes(),
        &HEADER_SECTION.to_le_bytes(),
        &(content.len() as u64).to_le_bytes(),
        &content,
        &VALUES_SECTION.to_le_bytes(),
        &(32 * u64::from(len)).to_le_bytes(),
    ]
    .concat()
}
