//! Batches that come as inputs and a statement. Their upload opens first, so their witnesses are
//! calculated and sliced in groups, of as many as the tenant's memory holds.

use std::{ops::Range, sync::Arc};

use shardproof_calculator::{Caged, Error, Input};
use shardproof_coordinator::records::CalculatorRecord;
use shardproof_digest::Digest;
use shardproof_protocol::api::{ApiError, Flaw, SlicedWitness};
use shardproof_verifier::Fr;

use super::calculators::{Calculators, refusal};
use super::inputs::slice;
use super::upload::Upload;
use super::{bad_request, discard};

/// A batch whose upload is open.
#[derive(Clone, Copy)]
pub(super) struct Stated<'a> {
    pub upload: &'a Upload,
    pub calculators: &'a Arc<Calculators>,
    pub node: &'a shardproof_coordinator::Node,
    pub record: CalculatorRecord,
    pub inputs: &'a [Input],
    pub public: &'a [Fr],
    /// Of the calculator and the inputs.
    pub digest: Digest,
}

impl Stated<'_> {
    /// Stores all the batch's slices, or finds the first input that gives none.
    pub async fn witness(&self) -> Result<SlicedWitness, ApiError> {
        let Self { upload, calculators, record, inputs, .. } = *self;
        let file = upload.leader.calculator_file(record);
        let calculator = calculators.compiled(&upload.tenant, record.digest, file).await?;
        let most = calculators.most_at_once(&calculator, inputs.len());
        for first in (0..inputs.len()).step_by(most) {
            let group = first..inputs.len().min(first + most);
            if let Some(bad) = self.store_group(&calculator, group).await? {
                return Ok(bad);
            }
        }
        Ok(SlicedWitness::Slices(upload.stored()))
    }

    /// Returns what is wrong with the first bad one, if any is.
    async fn store_group(
        &self,
        calculator: &Caged,
        Range { start, mut end }: Range<usize>,
    ) -> Result<Option<SlicedWitness>, ApiError> {
        let (Self { upload, calculators, inputs, digest, .. }, mut bad) = (*self, None);
        let uncalculated = |number: usize, reason| {
            let (witness, flaw) = (number as u16, Flaw::Uncalculated { reason });
            Some(SlicedWitness::Bad { digest, witness, flaw })
        };
        // Each check leaves only the inputs before the bad one, which may have a flaw of a later check.
        let made = loop {
            if start == end {
                return Ok(bad);
            }
            let group = inputs[start..end].to_vec();
            match calculators.calculate(&upload.tenant, calculator.clone(), group).await? {
                Err(Error::Failed { input, reason }) => {
                    (bad, end) = (uncalculated(start + input, reason), start + input);
                }
                made => break made.map_err(refusal)?,
            }
        };
        let each = upload.key.verifying.public_inputs;
        for (number, witness) in (start..).zip(&made.witnesses) {
            let stated = &self.public[number * each..][..each];
            let found = witness.public(each as u32).map_err(bad_request)?;
            if let Some(place) = (0..each).find(|&it| found[it] != stated[it]) {
                let (found, stated) = (found[place], stated[place]);
                let reason =
                    format!("its public value {place} is {found}, not the stated {stated}");
                (bad, end) = (uncalculated(number, reason), number);
                break;
            }
        }
        let flawed = match &made.witnesses[..end - start] {
            [] => Ok(None),
            sound => slice(upload, start as u16, sound, digest).await,
        };
        let bad = flawed.map(|it| it.or(bad));
        let wrong = match &bad {
            Ok(Some(SlicedWitness::Bad { witness, .. })) => {
                let number = usize::from(*witness);
                made.witnesses.get(number - start).map(|it| (&inputs[number], it.clone()))
            }
            _ => None,
        };
        discard(self.node, made);
        if let Some((input, witness)) = wrong {
            calculators.confirm(&upload.tenant, calculator, input, witness).await?;
        }
        bad
    }
}
