//! What a chunk's answers are computed from: a list of blobs, each named by kind and digest.

use std::ops::{Deref, RangeInclusive};

use shardproof_digest::Digest;
use shardproof_relation::limits::MAX_WITNESSES;
use shardproof_verifier::encoding::Reader;
use shardproof_verifier::{DecodeError, MAX_LOG_LANES};

/// How many inputs of each kind a chunk has, in the order in which they are listed.
const LAYOUT: [(InputKind, RangeInclusive<usize>); 3] = [
    (InputKind::Shard, 1..=1),
    (InputKind::Basis, 1..=1 << MAX_LOG_LANES),
    (InputKind::Slice, 1..=MAX_WITNESSES),
];

/// The discriminant is the kind's byte in a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum InputKind {
    /// The chunk's gates and wiring.
    Shard = 0,
    /// The chunk's points of the setup. There is one for each lane, and they are read joined.
    Basis = 1,
    /// The chunk's part of a witness. There is one for each witness of the group, in order.
    Slice = 2,
}

impl InputKind {
    pub(crate) const ALL: &[Self] = &[Self::Shard, Self::Basis, Self::Slice];
    /// What a [`Chunk`](crate::Chunk) is made from. Field work reads nothing else.
    pub const OF_CHUNK: &[Self] = &[Self::Shard, Self::Slice];

    /// A key serves every job of its circuit. Any other input is one batch's, and confidential.
    pub fn is_key(self) -> bool {
        self != Self::Slice
    }
}

/// One of a chunk's inputs, by name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Input {
    /// What it is to the chunk.
    pub kind: InputKind,
    /// That of its bytes.
    pub digest: Digest,
}

/// All the inputs of one chunk, in order, and as many of each kind as a chunk can have.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Inputs(Vec<Input>);

impl Inputs {
    /// `None` unless a chunk can have this list.
    pub fn new(list: Vec<Input>) -> Option<Self> {
        let count = |kind| list.iter().filter(|input| input.kind == kind).count();
        let fits = LAYOUT.iter().all(|(kind, allowed)| allowed.contains(&count(*kind)));
        (fits && list.is_sorted_by_key(|input| input.kind)).then_some(Self(list))
    }

    /// The first input of this kind.
    pub fn digest(&self, kind: InputKind) -> Digest {
        self.among(&[kind]).next().expect("a chunk has inputs of every kind").digest
    }

    /// Those that are of these kinds.
    pub fn among(&self, kinds: &[InputKind]) -> impl Iterator<Item = Input> {
        self.iter().copied().filter(|input| kinds.contains(&input.kind))
    }

    /// Those that depend on no witness.
    pub fn keys(&self) -> impl Iterator<Item = Digest> {
        self.iter().filter(|input| input.kind.is_key()).map(|input| input.digest)
    }

    /// The number of inputs in a byte, and then each one's kind and digest.
    pub fn write(&self, out: &mut Vec<u8>) {
        out.push(self.len() as u8);
        for Input { kind, digest } in self.iter() {
            out.push(*kind as u8);
            out.extend(digest.0);
        }
    }

    /// Accepts exactly what [`Self::write`] writes.
    pub fn read(from: &mut Reader) -> Result<Self, DecodeError> {
        let input = |from: &mut Reader| {
            let [byte] = from.bytes()?;
            let kind = InputKind::ALL.iter().copied().find(|kind| *kind as u8 == byte);
            let kind = kind.ok_or(DecodeError::Header("kind of input"))?;
            Ok(Input { kind, digest: Digest(from.bytes()?) })
        };
        let [count] = from.bytes()?;
        Self::new(from.list(count.into(), input)?).ok_or(DecodeError::Header("list of inputs"))
    }
}

impl Deref for Inputs {
    type Target = [Input];

    fn deref(&self) -> &[Input] {
        &self.0
    }
}
