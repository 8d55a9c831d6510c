//! Fiat-Shamir over Keccak-256. A challenge can be had only in exchange for the message that
//! precedes it, so no caller can draw one too early.
//!
//! ```text
//! state       = keccak(tag ‖ key digest ‖ header, or the width if there is none ‖ public inputs)
//! state       = keccak(state ‖ message)
//! challenge k = keccak(state ‖ k) mod the group's order
//! ```

use ark_ff::PrimeField;
use sha3::{Digest, Keccak256};

use crate::encoding::{Word, integer_word, write_g1, write_scalar};
use crate::proof::header_bytes;
use crate::{Fr, G1Affine, Stacking, VerifyingKey, Wiring};

/// The first word hashed, which sets this protocol apart from any other.
pub const TRANSCRIPT_TAG: Word = *b"shardproof transcript v2\0\0\0\0\0\0\0\0";

/// The hash of a statement and of every message so far.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transcript {
    state: Word,
    log_lanes: u8,
    /// The rounds that follow those over the lanes.
    later_rounds: u8,
}

/// What the gates are tested with in a proof that has lanes. The rounds over lanes reveal these
/// before the helpers are committed, so the helpers' constraints must not share them.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct GateChallenges {
    /// Mixes the gates.
    pub theta: Fr,
    /// A coordinate for every round.
    pub y: Vec<Fr>,
}

impl Transcript {
    /// Starts from the whole statement. `public` has the witnesses' inputs one after another.
    pub fn new(key: &VerifyingKey, stacking: Stacking, public: &[Fr]) -> Self {
        let mut transcript = Self {
            state: TRANSCRIPT_TAG,
            log_lanes: stacking.log_lanes,
            later_rounds: key.log_rows.saturating_add(stacking.log_groups()),
        };
        let mut statement = key.digest().to_vec();
        match key.log_slots {
            0 => statement.extend(integer_word(stacking.width.into())),
            _ => statement.extend(header_bytes(stacking)),
        }
        public.iter().for_each(|value| write_scalar(&mut statement, value));
        transcript.state = transcript.hash(&statement);
        transcript
    }

    /// Absorbs the wire commitments and draws `β, γ, δ`, and with lanes `θ` and the point `y`.
    pub fn wires(&mut self, wires: &[G1Affine]) -> (Wiring, Option<GateChallenges>) {
        self.absorb(wires, write_g1);
        let [beta, gamma, delta] = [0, 1, 2].map(|index| self.challenge(index));
        let gates = (self.log_lanes > 0).then(|| {
            let indices =
                (4..=u8::MAX).take(self.log_lanes.saturating_add(self.later_rounds).into());
            let y = indices.map(|index| self.challenge(index)).collect();
            GateChallenges { theta: self.challenge(3), y }
        });
        (Wiring { beta, gamma, delta }, gates)
    }

    /// Absorbs the helpers' commitments and draws `α` and the point `z`.
    pub fn helpers(&mut self, helpers: &[G1Affine]) -> (Fr, Vec<Fr>) {
        self.absorb(helpers, write_g1);
        (self.challenge(0), (1..=self.later_rounds).map(|index| self.challenge(index)).collect())
    }

    /// Absorbs a round polynomial and draws the next coordinate of `r`.
    pub fn round(&mut self, values: &[Fr]) -> Fr {
        self.absorb(values, write_scalar);
        self.challenge(0)
    }

    /// Absorbs the columns' values at `r` and draws `λ`.
    pub fn evals(&mut self, evals: &[Fr]) -> Fr {
        self.absorb(evals, write_scalar);
        self.challenge(0)
    }

    pub(crate) fn absorb<T>(&mut self, items: &[T], write: fn(&mut Vec<u8>, &T)) {
        let mut message = Vec::new();
        items.iter().for_each(|item| write(&mut message, item));
        self.state = self.hash(&message);
    }

    // Every message has two words or more, so a challenge's preimage is never a state's.
    pub(crate) fn challenge(&self, index: u8) -> Fr {
        Fr::from_be_bytes_mod_order(&self.hash(&integer_word(index.into())))
    }

    fn hash(&self, bytes: &[u8]) -> Word {
        Keccak256::new().chain_update(self.state).chain_update(bytes).finalize().into()
    }
}
