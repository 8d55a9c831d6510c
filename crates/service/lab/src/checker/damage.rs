//! What is put down to damage names a key that was damaged, and none of it outlasts the remedy.
//!
//! That damage never passes for data, or for a tenant's or a worker's fault, is the other checks'.

use shardproof_protocol::api::FailureCode;

use super::history::Answer;
use super::report::{Report, hold};
use super::view::View;

pub fn check(view: &View, report: &mut Report) {
    for (name, batch) in &view.batches {
        for (line, job) in batch.statuses() {
            let lost = job.failure.as_ref().filter(|why| why.code == FailureCode::WitnessLost);
            let Some(why) = lost else { continue };
            let named = view.names_damage(&why.reason, line.end);
            hold!(report, Damage, named, "{name} is lost to no damage on {line}: {}", why.reason);
            let given = batch.failures.contains(&why.reason.as_str());
            hold!(report, Damage, given, "{name} is lost on {line}, and no leader said so");
        }
    }
    for line in &view.calls {
        let Answer::Unknown(words) = &line.answer else { continue };
        if words.contains("damaged") || view.names_damage(words, line.end) {
            let named = view.names_damage(words, line.end);
            hold!(report, Damage, named, "{line} was refused for no damage: {words}");
            hold!(report, Damage, line.start < view.closing, "{line} is still refused: {words}");
        }
    }
}
