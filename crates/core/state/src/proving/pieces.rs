//! Inputs that one worker hands back, a piece at a time. Each is named by its digest, so the worker
//! is not trusted.

use bytes::Bytes;
use shardproof_digest::Digest;
use shardproof_protocol::{Id, Recall};

pub struct Pieces {
    run: Id,
    /// The digest and the size of each.
    inputs: Vec<(Digest, u64)>,
    bytes: Vec<u8>,
    /// How many are whole, and where the next begins.
    whole: (usize, usize),
}

impl Pieces {
    pub fn new(run: Id, inputs: impl IntoIterator<Item = (Digest, u64)>) -> Self {
        Self { run, inputs: inputs.into_iter().collect(), bytes: Vec::new(), whole: (0, 0) }
    }

    /// The piece to ask for, unless all have come.
    pub fn next(&self) -> Option<Recall> {
        let &(slice, _) = self.inputs.get(self.whole.0)?;
        Some(Recall { run: self.run, slice, offset: (self.bytes.len() - self.whole.1) as u64 })
    }

    /// Takes that piece. Returns false if it has another length, or completes an input with another digest.
    pub fn add(&mut self, piece: &[u8]) -> bool {
        let ((digest, size), start) = (self.inputs[self.whole.0], self.whole.1);
        let left = size as usize - (self.bytes.len() - start);
        if piece.len() != left.min(Recall::PIECE_BYTES) {
            return false;
        }
        self.bytes.extend(piece);
        if piece.len() < left {
            return true;
        }
        self.whole = (self.whole.0 + 1, self.bytes.len());
        Digest::of(&self.bytes[start..]) == digest
    }

    /// All the inputs, one after another.
    pub fn into_bytes(self) -> Bytes {
        self.bytes.into()
    }
}
