//! With several cells, every promise holds within each, and a few more hold between them.

use std::collections::BTreeSet;

use anyhow::Result;
use shardproof_protocol::Address;
use shardproof_protocol::api::WorkerState;

use super::Record;
use super::history::{Answer, Call, Entry};
use super::report::{Report, hold};
use super::view::View;

/// In microseconds. A ban takes about a second, and a cell may have been without a leader.
const BAN_SPREADS_IN: u64 = 30_000_000;

pub fn check(whole: &Record) -> Result<Report> {
    let last = whole.entries.iter().map(|entry| unwrap(entry).0).max().unwrap_or(0);
    let mut report = check_cell(whole, 0)?;
    for cell in 1..=last {
        report.add(check_cell(whole, cell)?);
    }
    report.seen.insert("cells".into(), last as usize + 1);
    Ok(report)
}

fn check_cell(whole: &Record, cell: u32) -> Result<Report> {
    let own = part(whole, cell);
    let (mut report, view) = (own.check_one_cell()?, View::of(&own)?);
    let receipts = view.receipts.into_iter().flatten().map(|it| &it.receipt.receipt);
    let verdicts = view.verdicts.into_iter().flatten().map(|it| (it.cell, &it.tenant));
    for (named, tenant) in receipts.map(|it| (it.cell, &it.tenant)).chain(verdicts) {
        let is_own = named == cell && view.tenants.contains_key(&tenant[..]);
        hold!(
            report,
            Cells,
            is_own,
            "a feed of cell {cell} has an entry of {tenant}, in cell {named}"
        );
    }
    let known = convicts(whole, |_, call| call.end + BAN_SPREADS_IN < view.closing);
    for (_, call) in calls(whole).filter(|(of, call)| *of == cell && call.start >= view.closing) {
        let Answer::Workers(workers) = &call.answer else { continue };
        for &convict in &known {
            let is_banned = workers.contains(&(convict, WorkerState::Faulty));
            hold!(report, Cells, is_banned, "the convict {convict} is not banned in cell {cell}");
        }
    }
    Ok(report)
}

/// The record as if the service had only this cell. Each line keeps its number.
fn part(whole: &Record, cell: u32) -> Record {
    let foreign = &convicts(whole, |_, _| true) - &convicts(whole, |of, _| of == cell);
    let tenants =
        BTreeSet::from_iter(whole.entries.iter().filter_map(|entry| match unwrap(entry) {
            (of, Entry::Tenant(tenant)) if of == cell => Some(&tenant.name),
            _ => None,
        }));
    let mut own = whole.clone();
    for line in &mut own.entries {
        let (of, entry) = unwrap(line);
        *line = match entry.clone() {
            shared @ (Entry::Fault(_) | Entry::Recovery(_) | Entry::Closing { .. }) => shared,
            Entry::Failed(failed) if tenants.contains(&failed.tenant) => Entry::Failed(failed),
            other if of != cell || matches!(other, Entry::Failed(_)) => {
                Entry::InCell(of, other.into())
            }
            ours => ours,
        };
        if let Entry::Call(call) = line
            && let Answer::Workers(workers) = &mut call.answer
        {
            workers.retain(|(worker, _)| !foreign.contains(worker));
        }
    }
    own.logs.retain(|line| tenants.contains(&line.tenant));
    own
}

fn unwrap(entry: &Entry) -> (u32, &Entry) {
    if let Entry::InCell(cell, entry) = entry { (*cell, entry) } else { (0, entry) }
}

fn calls(record: &Record) -> impl Iterator<Item = (u32, &Call)> {
    record.entries.iter().filter_map(|entry| match unwrap(entry) {
        (cell, Entry::Call(call)) => Some((cell, &**call)),
        _ => None,
    })
}

/// Those whom the answers to some calls name in a verdict.
fn convicts(record: &Record, counts: impl Fn(u32, &Call) -> bool) -> BTreeSet<Address> {
    let pages = calls(record).filter_map(|(cell, call)| match &call.answer {
        Answer::Verdicts(page) if counts(cell, call) => Some(page),
        _ => None,
    });
    pages.flatten().map(|verdict| verdict.worker).collect()
}
