//! The service's published proofs, numbered as the contract numbers them.
//!
//! The contract counts the batches that it has taken, so its numbers fall behind the service's by
//! one for each batch that is skipped.

use std::collections::{BTreeSet, VecDeque};

use alloy_primitives::{B256, Bytes, Keccak256, U256, keccak256};
use serde::Serialize;
use shardproof_digest::Digest;
use shardproof_protocol::api::PublishedProof;
use shardproof_verifier::{ContractForm, MAX_TRANSACTION_GAS, Proof, VerifyingKey};

/// Nodes pass on no longer one.
pub(crate) const MAX_TRANSACTION_BYTES: usize = 128 << 10;

/// A published batch that the contract will never take.
#[derive(Clone, Debug, Serialize)]
pub struct Refusal {
    /// The service's number.
    pub batch: u64,
    /// The number that the contract gives the next batch that it takes.
    pub at: u64,
    /// Why not.
    pub reason: String,
    /// What has to change.
    pub cause: Cause,
}

/// What keeps a contract from taking a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// Its statement does not follow what the contract has.
    Statement,
    /// Its proof is good, and there is no verifier for it.
    Verifier,
    /// No transaction can hold it.
    Size,
}

impl Refusal {
    pub(crate) fn of_statement(batch: u64, at: u64, reason: String) -> Self {
        Self { batch, at, reason, cause: Cause::Statement }
    }
}

/// A published proof.
pub(crate) struct Batch {
    /// The service's number.
    pub(crate) number: u64,
    pub(crate) circuit: Digest,
    /// Those of each witness, which has `width` of them.
    pub(crate) inputs: Vec<U256>,
    pub(crate) width: usize,
    /// Their hash, as both contracts record it.
    pub(crate) statement: B256,
    pub(crate) proof: Bytes,
    pub(crate) part: Part,
    /// So many batches just before it are lost. The contract may have any of them.
    pub(crate) lost_before: u64,
}

/// How much it is of what the service has under its number.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Part {
    Whole,
    /// The end of a span whose start the contract has. It has no proof.
    Rest,
    /// One batch of such a rest, with its own proof, or one that stands in for a lost batch.
    Piece,
}

fn packed(inputs: &[U256]) -> Vec<u8> {
    inputs.iter().flat_map(U256::to_be_bytes::<32>).collect()
}

impl Batch {
    pub(crate) fn new(published: PublishedProof) -> Result<Self, String> {
        let PublishedProof { batch: number, circuit, witnesses, public, proof, .. } = published;
        let inputs: Result<Vec<U256>, _> = public.iter().map(|input| input.parse()).collect();
        let inputs = inputs.or(Err("its public inputs are not numbers"))?;
        let width = inputs.len().checked_div(witnesses.into()).unwrap_or(0);
        let statement = keccak256(packed(&inputs));
        Ok(Self {
            number,
            circuit,
            inputs,
            width,
            statement,
            proof: proof.into(),
            part: Part::Whole,
            lost_before: 0,
        })
    }

    /// Where it starts and ends, if each witness's first two inputs are an old and a new root.
    pub(crate) fn roots(&self) -> Result<(U256, U256), String> {
        if self.width < 2 {
            return Err("its circuit lacks public inputs for an old and a new root".into());
        }
        let steps: Vec<_> = self.inputs.chunks_exact(self.width).collect();
        if let Some(gap) = steps.windows(2).position(|pair| pair[0][1] != pair[1][0]) {
            return Err(format!("witness {} does not start where witness {gap} ends", gap + 1));
        }
        Ok((steps[0][0], steps[steps.len() - 1][1]))
    }

    /// The hash of each witness's inputs.
    fn witnesses(&self) -> impl Iterator<Item = B256> {
        self.inputs.chunks(self.width).map(|witness| keccak256(packed(witness)))
    }

    /// What follows so many witnesses, if anything does.
    fn rest(mut self, witnesses: usize) -> Option<Self> {
        let inputs = self.inputs.split_off(witnesses * self.width);
        let (statement, proof) = (keccak256(packed(&inputs)), Bytes::new());
        (!inputs.is_empty()).then_some(Self { inputs, statement, proof, part: Part::Rest, ..self })
    }

    pub(crate) fn bytes(&self) -> usize {
        self.proof.len() + 32 * self.inputs.len()
    }

    /// What makes it too large for an ordinary transaction, if anything does.
    pub(crate) fn excess(&self, key: &VerifyingKey) -> Option<String> {
        if self.bytes() > MAX_TRANSACTION_BYTES {
            return Some("has over 128 KiB".into());
        }
        let (stacking, _) = Proof::from_bytes(key, &self.proof).ok()?.shape(key)?;
        let gas = ContractForm::of(key).gas(key, stacking);
        // That may be a little low, and the verifier's caller needs gas too.
        (gas + gas / 8 > MAX_TRANSACTION_GAS).then(|| format!("takes about {gas} gas to verify"))
    }

    /// What its bytes alone cost a transaction (EIP-7623).
    pub(crate) fn least_gas(&self) -> u64 {
        let inputs = self.inputs.iter().flat_map(U256::to_be_bytes::<32>);
        inputs.chain(self.proof.iter().copied()).map(|byte| if byte == 0 { 10 } else { 40 }).sum()
    }
}

/// Batches that are not yet accepted.
pub(crate) struct Queue {
    /// Whether each must start at the root where the one before ends.
    has_roots: bool,
    has_spans: bool,
    /// The contract's number for the first of `batches`.
    start: u64,
    batches: VecDeque<Batch>,
    /// The number and the last root of the batch that was pushed last.
    last: Option<(u64, U256)>,
    /// How many batches have been lost since.
    lost: u64,
    /// The statements of all earlier positions, and of each witness of a span.
    earlier: BTreeSet<B256>,
    /// Whether the batches before `--from` have been added to those.
    has_read_back: bool,
    /// That of the batch which was refused for its root, if one was.
    refused: Option<B256>,
    /// Why the batch after them cannot follow. Nothing more is queued then.
    pub(crate) refusal: Option<Refusal>,
}

impl Queue {
    pub(crate) fn new(start: u64) -> Self {
        let (batches, last, lost, earlier, refused, refusal) = Default::default();
        Self {
            has_roots: true,
            has_spans: false,
            start,
            batches,
            last,
            lost,
            earlier,
            has_read_back: false,
            refused,
            refusal,
        }
    }

    pub(crate) fn without_roots(start: u64) -> Self {
        Self { has_roots: false, ..Self::new(start) }
    }

    pub(crate) fn of_spans(self, has_spans: bool) -> Self {
        Self { has_spans, ..self }
    }

    /// The batch before this position, if it is still here and the next depends on it.
    pub(crate) fn before(&self, position: u64) -> Option<&Batch> {
        self.since(position.checked_sub(1)?).next().filter(|_| self.has_roots)
    }

    pub(crate) fn start(&self) -> u64 {
        self.start
    }

    pub(crate) fn end(&self) -> u64 {
        self.start + self.batches.len() as u64
    }

    pub(crate) fn push(&mut self, published: PublishedProof) {
        let (batch, at) = (published.batch, self.end());
        if self.refusal.is_none() {
            let reason = self.append(published).err();
            self.refusal = reason.map(|reason| Refusal::of_statement(batch, at, reason));
        }
    }

    /// The service has given up so many of the next batches, or deleted them.
    pub(crate) fn push_lost(&mut self, count: u64) {
        self.lost += count;
    }

    /// How many such batches may come before the first that is queued.
    pub(crate) fn lost_at_start(&self) -> u64 {
        self.first().map_or(self.lost, |it| it.lost_before)
    }

    /// Takes the contract's batches before `position` for those, as far as they reach.
    pub(crate) fn pass_lost(&mut self, position: u64) {
        let lost = self.batches.front_mut().map_or(&mut self.lost, |it| &mut it.lost_before);
        let passed = position.saturating_sub(self.start).min(*lost);
        (*lost, self.start) = (*lost - passed, self.start + passed);
    }

    /// Takes `statement` as that of a lost batch, if one may have come before the first.
    pub(crate) fn pop_lost(&mut self, statement: B256) -> bool {
        let Some(first) = self.batches.front_mut().filter(|it| it.lost_before > 0) else {
            return false;
        };
        (first.lost_before, self.start) = (first.lost_before - 1, self.start + 1);
        self.earlier.insert(statement);
        true
    }

    /// Puts a later batch in the place of a lost one before the first. It is then a repeat in its own.
    pub(crate) fn replace_lost(&mut self, batch: Batch) {
        self.batches[0].lost_before -= 1;
        self.earlier.insert(batch.statement);
        self.batches.push_front(Batch { part: Part::Piece, ..batch });
    }

    /// If the refused batch has turned out to repeat a lost one, the number to read on from.
    pub(crate) fn take_back_refusal(&mut self) -> Option<u64> {
        self.refused.take_if(|it| self.earlier.contains(it))?;
        self.refusal.take().map(|it| it.batch)
    }

    /// Whether a batch is refused for its root, and those before `--from` are still unknown.
    pub(crate) fn may_repeat_an_unread_batch(&self) -> bool {
        self.refused.is_some() && !self.has_read_back
    }

    /// They are known now. Returns the number to read on from.
    pub(crate) fn reconsider_refusal(&mut self) -> u64 {
        (self.refused, self.has_read_back) = (None, true);
        self.refusal.take().expect("a batch was refused").batch
    }

    /// A later batch may repeat this one.
    pub(crate) fn remember(&mut self, batch: &Batch) {
        self.earlier.insert(batch.statement);
        if self.has_spans && batch.width > 0 {
            self.earlier.extend(batch.witnesses());
        }
    }

    fn append(&mut self, published: PublishedProof) -> Result<(), String> {
        let mut batch = Batch { lost_before: self.lost, ..Batch::new(published)? };
        if self.has_roots {
            let noun = if self.has_spans { "span" } else { "batch" };
            let (old_root, new_root) = batch.roots()?;
            let gap = self.last.filter(|(_, root)| *root != old_root);
            // A tenant gets a lost proof back by submitting its statement as a later batch.
            let repeats = batch.witnesses().take_while(|it| self.earlier.contains(it)).count();
            let news = batch.inputs.get(repeats * batch.width).copied();
            if gap.is_some() && (news.is_none() || self.earlier.contains(&batch.statement)) {
                tracing::info!(
                    "{noun} {} repeats an earlier one, and is passed over",
                    batch.number
                );
                return Ok(());
            }
            if self.has_spans && gap.is_some_and(|(_, root)| Some(root) == news) {
                batch = batch.rest(repeats).expect("it has news");
            } else if let Some((last, root)) = gap.filter(|_| self.lost == 0) {
                self.refused = Some(batch.statement);
                return Err(format!(
                    "it starts at root {old_root}, but {noun} {last} ends at {root}"
                ));
            }
            self.last = Some((batch.number, new_root));
            self.remember(&batch);
        }
        self.lost = 0;
        self.batches.push_back(batch);
        Ok(())
    }

    /// Takes the first batch.
    pub(crate) fn pop(&mut self) -> Option<Batch> {
        self.batches.pop_front().inspect(|_| self.start += 1)
    }

    /// Takes the first witnesses as one position, if `statement` is that of any number of them.
    pub(crate) fn pop_witnesses(&mut self, statement: B256) -> bool {
        let mut hash = Keccak256::new();
        let found = self.batches.iter().enumerate().find_map(|(at, batch)| {
            let last = batch.inputs.chunks(batch.width).position(|witness| {
                hash.update(packed(witness));
                hash.clone().finalize() == statement
            });
            Some((at, last? + 1))
        });
        let Some((whole, witnesses)) = found else { return false };
        let last = self.batches.drain(..=whole).next_back().expect("it was found");
        self.start += 1;
        if let Some(rest) = last.rest(witnesses) {
            self.batches.push_front(rest);
        }
        true
    }

    /// Puts `pieces` in the place of the first batch.
    pub(crate) fn split_first(&mut self, pieces: Vec<Batch>) {
        self.batches = pieces.into_iter().chain(self.batches.drain(1..)).collect();
    }

    pub(crate) fn first(&self) -> Option<&Batch> {
        self.batches.front()
    }

    /// The batches from the contract's number `first` on.
    pub(crate) fn since(&self, first: u64) -> impl Iterator<Item = &Batch> {
        let passed = first.checked_sub(self.start).map_or(usize::MAX, |passed| passed as usize);
        self.batches.iter().skip(passed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_new_witnesses_of_a_span_that_begins_with_repeats_are_queued() {
        let mut queue = Queue::new(0).of_spans(true);
        for (batch, roots) in (0..).zip([["0", "1", "1", "2"], ["1", "2", "2", "3"]]) {
            let (circuit, public) = (Digest::default(), roots.map(String::from).into());
            queue.push(PublishedProof {
                batch,
                circuit,
                witnesses: 2,
                public,
                proof: Default::default(),
                batches: None,
            });
        }
        let rest = queue.since(1).next().unwrap();
        assert!(rest.part == Part::Rest && rest.inputs == [2, 3].map(U256::from));
    }
}
