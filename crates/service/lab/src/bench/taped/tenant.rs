//! A tenant whose batch N is the tape's statement N.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use async_trait::async_trait;
use futures::{StreamExt, stream};
use rand::seq::SliceRandom;
use shardproof_client::SubmitOptions;
use shardproof_verifier::{format_public, parse_public};

use super::Reel;
use crate::bench::report::Outcome;
use crate::bench::sender::{Registered, Stocked, Submitter};
use crate::tenant::{Batch, Batches, Sent, Tenant};

pub struct TapedTenant {
    pub tenant: Tenant,
    pub reel: Reel,
    /// Of each batch.
    pub witnesses: u16,
}

#[async_trait]
impl Submitter for TapedTenant {
    fn circuit(&self) -> Registered {
        self.tenant.circuit()
    }

    fn batches(&self) -> &Batches {
        &self.tenant.batches
    }

    fn make(&self, number: u64, witnesses: u16, dir: &Path) -> Result<Batch> {
        match self.reel.tape.statement(number)? {
            Some(it) => {
                Ok(Batch { number, public: parse_public(&it.public)?, witnesses: Vec::new() })
            }
            None => self.tenant.make(number, witnesses, dir),
        }
    }

    async fn prove(
        &self,
        stocked: Stocked,
        options: SubmitOptions,
        due: Instant,
    ) -> Result<Outcome> {
        let (Tenant { client, circuit, .. }, tape) = (&self.tenant, &self.reel.tape);
        let batch = &stocked.batch;
        if !batch.witnesses.is_empty() {
            let slices = client.slice(circuit.id, &batch.witnesses).await?;
            tape.add_statement(batch.number, format_public(&batch.public), slices)?;
        }
        let taped = tape.statement(batch.number)?.context("it is not on the tape")?;
        let statement = (self.witnesses, taped.public.clone());
        let slicing = Duration::from_millis(self.reel.asked.slicing_ms);
        let slices = move || {
            let mut chunks = taped.chunks();
            // Garage keeps equal blocks once, so two tenants must not make equal packs.
            chunks.shuffle(&mut rand::rng());
            let pause = slicing / chunks.len() as u32;
            let sliced = move |chunk| async move {
                tokio::time::sleep(pause).await;
                stream::iter(chunk)
            };
            stream::iter(chunks).then(sliced).flatten().boxed()
        };
        let sent =
            client.submit_slices(circuit.id, batch.number, statement, slices, options).await?;
        let sent = Sent::new(batch, &sent, due);
        stocked.discard();
        self.tenant.await_proof(sent).await.map(Outcome::from)
    }

    async fn abandon(&self, batch: u64) {
        self.tenant.abandon(batch).await;
    }
}
