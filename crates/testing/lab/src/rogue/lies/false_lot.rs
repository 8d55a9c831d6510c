//! Slices that are no witness of a lot's statement.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use shardproof_worker::Calculation;

use crate::rogue::Behaviour;

/// It remembers the first true answer.
#[derive(Default)]
pub(in crate::rogue) struct Forger(Arc<OnceLock<Bytes>>);

impl Forger {
    pub fn rig(&self, behaviours: &[Behaviour], calculation: &mut Calculation) {
        if calculation.lot().witnesses == 0 {
            return;
        }
        if behaviours.contains(&Behaviour::FalseLot) {
            calculation.sign_instead(|truth| {
                let mut bytes = truth.to_vec();
                bytes[truth.len() - 1] ^= 1;
                bytes.into()
            });
        } else if behaviours.contains(&Behaviour::StaleLot) {
            let first = self.0.clone();
            calculation.sign_instead(move |truth| first.get_or_init(|| truth).clone());
        }
    }
}
