//! A system's file, whose constraints are read in place.
//!
//! It has eight little-endian words: its length, three of gnark's version, and the lengths of the
//! solver's levels, the instructions, their calldata and the [body](crate::body). Those four follow,
//! and then the coefficients, in Montgomery form. Calldata is varints. An instruction starts with
//! their number, and a constraint goes on with three counts, and a coefficient and a wire for each term.

use std::{fs::File, io::Read, ops::Range, path::Path};

use ark_bn254::Fr;
use bytes::Bytes;
use shardproof_circuit::{
    Combination, Constraints, Cursor, Error, Located, Result, ensure, held_as, malformed,
};

use crate::body::{Blueprint, Body, VERSIONS};
use crate::packed;

const HEADER_BYTES: usize = 64;
/// gnark takes the first coefficients to be these, whatever the file says.
const FIRST_COEFFICIENTS: [i8; 5] = [0, 1, 2, -1, -2];

/// What gnark's `WriteTo` writes for a circuit that was compiled with `r1cs.NewBuilder`.
pub struct System {
    calldata: Bytes,
    coefficients: Vec<Fr>,
    body: Body,
    constraints: Vec<Located>,
    /// The hints that give wires after the challenge, each with the number of the next constraint.
    pub(crate) late_hints: Vec<(u32, usize)>,
}

/// The file has no magic. But no other file starts with a small version between lengths that add up.
fn header(start: &[u8]) -> Option<[u64; 8]> {
    let words = start.first_chunk::<HEADER_BYTES>()?.as_chunks().0;
    let words: [u64; 8] = std::array::from_fn(|at| u64::from_le_bytes(words[at]));
    let [length, major, minor, patch, sections @ ..] = words;
    let sections = sections.into_iter().fold(32, u64::saturating_add);
    let is_version = (1..1 << 16).contains(&major.max(minor).max(patch));
    (is_version && sections < length && length < 1 << 48).then_some(words)
}

/// Up to 0.10 the whole file was a map of CBOR.
fn is_early(start: &[u8]) -> bool {
    matches!(start, [0xa0..=0xb7, rest @ ..] if rest.starts_with(b"dLogs"))
}

fn unknown_version(version: &str) -> Error {
    let (first, last) = VERSIONS.into_inner();
    malformed!("it is from gnark {version}, and only the files of 0.{first} to 0.{last} are read")
}

impl System {
    /// Whether the file starts as one of gnark's systems does, of any version or kind.
    pub fn is_at(path: impl AsRef<Path>) -> std::io::Result<bool> {
        let mut start = Vec::new();
        File::open(path)?.take(HEADER_BYTES as u64).read_to_end(&mut start)?;
        Ok(header(&start).is_some() || is_early(&start))
    }

    /// Maps the file, which must not be rewritten while the system is in use.
    pub fn open(path: impl AsRef<Path>) -> Result<Self> {
        Self::from_bytes(Bytes::from_owner(shardproof_kernels::map_file(&File::open(path)?)?))
    }

    /// Reads the content of a file.
    pub fn from_bytes(file: impl Into<Bytes>) -> Result<Self> {
        let file = file.into();
        let [length, major, minor, patch, levels, instructions, calldata, body] =
            match header(&file) {
                Some(words) => words,
                None if is_early(&file) => return Err(unknown_version("0.10 or earlier")),
                None => return Err(Error::wrong_kind("not a constraint system of gnark", &file)),
            };
        if major != 0 || !VERSIONS.contains(&minor) {
            return Err(unknown_version(&format!("{major}.{minor}.{patch}")));
        }
        let (has, needs) = (file.len() as u64, length + 32);
        ensure!(has >= needs, "the file is cut off at {has} of {needs} bytes");
        ensure!(has == needs, "the file goes on after the {needs} bytes of its system");
        let mut unread = Cursor(&file[HEADER_BYTES..]);
        unread.take(levels)?;
        let instructions = Cursor(unread.take(instructions)?);
        let mut calldata = Cursor(unread.take(calldata)?);
        let body = Body::read(unread.take(body)?, minor)?;
        // Memory is kept for each wire, so the file's own length has to vouch for their number.
        let wires = body.wires;
        ensure!(u64::from(wires) <= has, "it claims {wires} wires, which is not what it holds");
        let words = calldata.u64()?;
        let mut system = Self {
            calldata: file.slice_ref(calldata.0),
            coefficients: coefficients(unread)?,
            body,
            constraints: Vec::new(),
            late_hints: Vec::new(),
        };
        system.survey(instructions, words)?;
        Ok(system)
    }

    /// The wire of its challenge.
    pub(crate) fn challenge(&self) -> Option<u32> {
        self.body.challenge
    }

    /// In the file's order.
    pub(crate) fn constraints(&self) -> &[Located] {
        &self.constraints
    }

    /// Finds every constraint. The instructions must tile the calldata, which has so many `words`.
    fn survey(&mut self, mut instructions: Cursor, words: u64) -> Result<()> {
        let mut array = |word| packed::take(&mut instructions, word);
        let [kinds, _, _, starts] = [array(4)?, array(4)?, array(4)?, array(8)?];
        let most = self.calldata.len();
        let (kinds, starts) = (packed::unpack(kinds, 4, most)?, packed::unpack(starts, 8, most)?);
        ensure!(kinds.len() == starts.len(), "its lists of instructions differ in length");
        let (mut unread, mut read) = (Calldata(&self.calldata), 0);
        for (kind, start) in kinds.into_iter().zip(starts) {
            // gnark goes by these starts, so it would read other constraints than we do.
            ensure!(start == read, "an instruction does not start where the one before it ends");
            let (offset, number) = (most - unread.0.len(), self.constraints.len() as u32);
            let length = { unread }.next()?;
            read += u64::from(length);
            ensure!(length > 0, "an instruction is empty");
            match self.body.blueprints.get(kind as usize) {
                Some(Blueprint::Constraint) => {
                    ensure!(
                        number < self.body.constraints,
                        "it has more constraints than it claims"
                    );
                    let mut highest_wire = 0;
                    self.terms(number, &mut unread, |_, wire, _| {
                        highest_wire = highest_wire.max(wire)
                    })?;
                    self.constraints.push(Located { number, highest_wire, offset });
                    continue;
                }
                Some(Blueprint::Hint) => {
                    if let Some(challenge) = self.challenge()
                        && self.hint(offset, |_| ())?.start > challenge
                    {
                        self.late_hints.push((number, offset));
                    }
                }
                Some(Blueprint::Inverses) => {}
                None => {
                    return Err(malformed!("an instruction is of a kind that it does not list"));
                }
            }
            (0..length).try_for_each(|_| unread.next().map(drop))?;
        }
        ensure!(unread.0.is_empty() && read == words, "it has calldata that is in no instruction");
        let (has, claimed) = (self.constraints.len(), self.body.constraints as usize);
        ensure!(has == claimed, "it has {has} constraints, and claims {claimed}");
        Ok(())
    }

    /// Gives `each` the side, the wire and the coefficient of every term of the next constraint.
    #[inline]
    fn terms(
        &self,
        number: u32,
        unread: &mut Calldata,
        mut each: impl FnMut(usize, u32, &Fr),
    ) -> Result<()> {
        let mut read = || {
            let (length, sides) =
                (unread.next()?, [unread.next()?, unread.next()?, unread.next()?]);
            let terms: u64 = sides.map(u64::from).iter().sum();
            ensure!(u64::from(length) == 4 + 2 * terms, "its length is not that of its terms");
            for (side, terms) in sides.into_iter().enumerate() {
                for _ in 0..terms {
                    let (at, wire) = (unread.next()?, unread.next()?);
                    let coefficient = self.coefficients.get(at as usize);
                    ensure!(wire < self.body.wires, "there is no wire {wire}");
                    each(
                        side,
                        wire,
                        coefficient.ok_or_else(|| malformed!("there is no coefficient {at}"))?,
                    );
                }
            }
            Ok(())
        };
        read().map_err(|error| malformed!("constraint {number}: {error}"))
    }

    /// Gives `each` the wire of every term of a hint's inputs, and returns its outputs.
    pub(crate) fn hint(&self, offset: usize, mut each: impl FnMut(u32)) -> Result<Range<u32>> {
        let mut unread = Calldata(&self.calldata[offset..]);
        let (length, _name, inputs) = (unread.next()?, unread.next()?, unread.next()?);
        let mut words = 5 + u64::from(inputs);
        for _ in 0..inputs {
            let terms = unread.next()?;
            words += 2 * u64::from(terms);
            (0..terms).try_for_each(|_| unread.next().and(unread.next()).map(&mut each))?;
        }
        ensure!(u64::from(length) == words, "a hint's length is not that of its inputs");
        Ok(unread.next()?..unread.next()?)
    }

    /// As [`Constraints::read`], in the memory of other sides.
    pub(crate) fn read_into(&self, at: Located, sides: &mut [Combination; 3]) -> Result<()> {
        sides.iter_mut().for_each(|side| side.terms.clear());
        let push = |side: usize, wire, &k: &Fr| sides[side].terms.push((wire, k));
        self.terms(at.number, &mut self.at(at), push)?;
        sides.iter_mut().for_each(|side| *side = Combination::of(std::mem::take(&mut side.terms)));
        Ok(())
    }

    fn at(&self, Located { offset, .. }: Located) -> Calldata<'_> {
        Calldata(&self.calldata[offset..])
    }
}

impl Constraints for System {
    fn wires(&self) -> u32 {
        self.body.wires
    }

    fn public(&self) -> u32 {
        self.body.public
    }

    fn locate(&self) -> Result<Vec<Located>> {
        Ok(self.constraints.clone())
    }

    fn wires_of(&self, at: Located, each: &mut dyn FnMut(u32)) -> Result<()> {
        self.terms(at.number, &mut self.at(at), |_, wire, _| each(wire))
    }

    fn read(&self, at: Located) -> Result<[Combination; 3]> {
        let mut sides = Default::default();
        self.read_into(at, &mut sides).map(|()| sides)
    }
}

fn coefficients(mut unread: Cursor) -> Result<Vec<Fr>> {
    let count = unread.u64()?;
    let all = unread.take(count.saturating_mul(32))?.as_chunks().0.iter().map(held_as);
    ensure!(unread.0.is_empty(), "there are bytes after its coefficients");
    let all = all.collect::<Option<Vec<_>>>();
    let all = all.ok_or_else(|| malformed!("a coefficient is not below the modulus"))?;
    ensure!(
        all.starts_with(&FIRST_COEFFICIENTS.map(Fr::from)),
        "its first coefficients are not {FIRST_COEFFICIENTS:?}"
    );
    Ok(all)
}

#[derive(Clone, Copy)]
struct Calldata<'a>(&'a [u8]);

impl Calldata<'_> {
    #[inline]
    fn next(&mut self) -> Result<u32> {
        let word = packed::varint(&mut self.0).and_then(|word| word.try_into().ok());
        word.ok_or_else(|| malformed!("the calldata is cut off, or has a word of over 32 bits"))
    }
}
