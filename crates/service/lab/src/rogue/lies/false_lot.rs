//! Slices that are no witness of a lot's statement.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use shardproof_protocol::Address;
use shardproof_worker::Calculation;

use crate::rogue::{Behaviour, Log};

/// It remembers the first true answer.
#[derive(Default)]
pub(in crate::rogue) struct Forger(Arc<OnceLock<Bytes>>);

impl Forger {
    pub fn rig(&self, behaviours: &[Behaviour], work: &mut Calculation, log: Log, worker: Address) {
        let flips = behaviours.contains(&Behaviour::FalseLot);
        if work.lot().witnesses == 0 || !flips && !behaviours.contains(&Behaviour::StaleLot) {
            return;
        }
        let (first, lot) = (self.0.clone(), work.lot().clone());
        work.sign_instead(move |truth| {
            let answer = if flips {
                let mut bytes = truth.to_vec();
                bytes[truth.len() - 1] ^= 1;
                bytes.into()
            } else {
                first.get_or_init(|| truth.clone()).clone()
            };
            if answer != truth {
                log.write_false_lot(worker, &lot, &answer);
            }
            answer
        });
    }
}
