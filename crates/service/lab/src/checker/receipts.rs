//! Feeds never change, receipts form a chain, a run has one receipt, no work is paid twice, and a liar earns nothing.

use std::collections::{BTreeMap, BTreeSet};

use shardproof_protocol::api::{
    Credit, ErrorCode, JobState, NumberedReceipt, Receipt, ReceiptLine,
};
use shardproof_protocol::{Address, Id};

use super::history::{Answer, Ask};
use super::report::{Promise, Report, hold};
use super::view::{Known, Line, Name, Seen, View};
use crate::rogue::{Event, Record};

/// Every page, read from some number on, is part of the feed as it is at the end.
pub fn check_feed<T: PartialEq>(
    promise: Promise,
    whole: Option<&[T]>,
    pages: Vec<(Line, u64, &[T])>,
    number: impl Fn(&T) -> u64,
    report: &mut Report,
) {
    report.hold(promise, whole.is_some(), format_args!("its feed could not be read at the end"));
    let Some(whole) = whole else { return };
    let consecutive = whole.iter().map(&number).eq(0..whole.len() as u64);
    report.hold(promise, consecutive, format_args!("its feed has a gap or a repeat"));
    let lengths =
        pages.iter().filter_map(|(line, _, page)| Some((*line, number(page.last()?) + 1)));
    let known = Known::new(lengths);
    for (line, from, page) in pages {
        let kept = whole.get(from as usize..).is_some_and(|rest| rest.starts_with(page));
        report.hold(promise, kept, format_args!("the feed on {line} was changed later"));
        let fresh = known.before(line).is_none_or(|(length, _)| length <= from + page.len() as u64);
        hold!(report, Freshness, fresh, "the feed on {line} lacks an entry that was seen before");
    }
}

pub fn check(view: &View, convicts: &BTreeSet<(Address, Id)>, report: &mut Report) {
    let pages = view.calls.iter().filter_map(|line| match (line.ask(), line.answer()) {
        (Ask::Receipts { from }, Answer::Receipts(page)) => Some((*line, *from, &page[..])),
        _ => None,
    });
    check_feed(Promise::Receipts, view.receipts, pages.collect(), |each| each.number, report);
    for line in &view.calls {
        let forked = matches!(line.answer(), Answer::Refused(ErrorCode::Forked));
        if matches!(line.ask(), Ask::Receipts { .. }) {
            hold!(report, Receipts, !forked, "{line} was told of a fork, and nothing was restored");
        }
    }
    let Some(feed) = view.receipts else { return };

    let (mut runs, mut of_batch) = (BTreeSet::new(), BTreeMap::<_, Vec<_>>::new());
    let (mut previous, mut whole) = (None, Vec::new());
    for entry in feed {
        let (number, signed, receipt) = (entry.number, &entry.receipt, &entry.receipt.receipt);
        let genuine = signed.verify() && signed.signer == feed[0].receipt.signer;
        hold!(report, Receipts, genuine, "receipt {number} lacks the service's signature");
        let place = (receipt.number, receipt.previous, receipt.history);
        let restore = view.record.restores.iter().rfind(|it| it.next_receipt <= number);
        let history = restore.map_or(feed[0].receipt.receipt.history, |it| it.history);
        let chained = place == (number, previous.replace(signed.digest), history);
        hold!(report, Receipts, chained, "receipt {number} does not follow the one before it");
        hold!(report, Receipts, runs.insert(receipt.run), "receipt {number} is its run's second");
        let first = Receipt::second_of(receipt.run);
        if runs.contains(&first) {
            let second = Receipt { run: first, ..receipt.clone() };
            pays_fairly(view, convicts, number, &second, report);
            let is_owed = add_second(&mut whole, second);
            hold!(report, Receipts, is_owed, "receipt {number} pays a line that was not unchecked");
            continue;
        }
        whole.push(entry.clone());
        pays_fairly(view, convicts, number, receipt, report);
        let name = Name { tenant: &receipt.tenant, batch: receipt.batch };
        of_batch.entry(name).or_default().push(receipt);
    }
    forfeits_once_convicted(view, &whole, report);
    pays_nobody_for_garbage(view, &whole, report);
    // Batches with one statement race, and all take the first proof. So it is a statement that
    // is proved exactly once.
    let (mut proofs, mut barred) = (BTreeMap::new(), BTreeSet::new());
    for (name, batch) in &view.batches {
        let Some((_, job)) = batch.last_status() else { continue };
        let receipts = of_batch.remove(name).unwrap_or_default();
        let (all, proved) = (receipts.len(), receipts.iter().filter(|each| each.proved).count());
        let early = receipts.iter().filter(|it| may_be_of_an_upload(view, it)).count();
        let published = job.state == JobState::Published;
        // A run whose journal is damaged makes way for another, which `tries` does not count.
        let (damaged, sound): (Vec<_>, Vec<_>) = (0..all)
            .filter(|&at| !receipts[at].proved && !may_be_of_an_upload(view, receipts[at]))
            .partition(|&at| view.was_replaced(receipts[at].run, u64::MAX));
        let expected = job.tries as usize + damaged.len() + early;
        // So does one that a worker spoils while the trial of its other lie waits for a key. That
        // worker is then barred, so it excuses no second run.
        let spoiled = sound.into_iter().filter(|&at| {
            relapsers(view, receipts[at]).into_iter().any(|worker| barred.insert(worker))
        });
        let spoiled = spoiled.take(all.saturating_sub(expected)).count();
        let known_early = if view.record.early_runs.is_some() { early } else { 0 };
        let due = usize::from(job.attempts > 0) + known_early..=expected + spoiled;
        let right = due.contains(&all) && (published || proved == 0);
        hold!(report, Receipts, right, "{name} has {all} receipts, {proved} of them for a proof");
        if published {
            proofs.entry((name.tenant, job.statement)).or_insert((name, 0)).1 += proved;
        }
    }
    for (name, proved) in proofs.into_values() {
        hold!(report, Receipts, proved == 1, "the statement of {name} has {proved} paid proofs");
    }
}

/// Whether it may pay for early steps that no job's run carried on. `tries` does not count those.
fn may_be_of_an_upload(view: &View, receipt: &Receipt) -> bool {
    let lines = Vec::from_iter(receipt.workers.iter().flat_map(|it| &it.lines));
    let is_possible = !receipt.proved && lines.iter().all(|line| line.barrier == 0);
    let known = view.record.early_runs.as_ref();
    is_possible && known.map_or(!lines.is_empty(), |runs| runs.contains(&receipt.run))
}

/// Gives the unchecked lines of its run's first receipt their new credits. Returns whether each had one.
fn add_second(feed: &mut [NumberedReceipt], second: Receipt) -> bool {
    let mut all = feed.iter_mut().map(|it| &mut it.receipt.receipt);
    let Some(first) = all.find(|it| it.run == second.run) else { return false };
    second.workers.iter().all(|earner| {
        earner.lines.iter().all(|&line| {
            let own = first.workers.iter_mut().filter(|it| it.worker == earner.worker);
            let unchecked = ReceiptLine { credit: Credit::Unchecked, ..line };
            own.flat_map(|it| &mut it.lines)
                .find(|it| **it == unchecked)
                .map(|it| *it = line)
                .is_some()
        })
    })
}

/// A run that had not ended when a verdict was known has its receipt drawn up after that verdict.
/// Receipts do not say which run they are, so those that pay a convict are counted.
fn forfeits_once_convicted(view: &View, feed: &[NumberedReceipt], report: &mut Report) {
    let announced = Known::new(view.calls.iter().filter_map(|line| match line.answer() {
        Answer::Verdicts(page) => Some((*line, page.last()?.number)),
        _ => None,
    }));
    for verdict in view.verdicts.unwrap_or_default() {
        let (worker, mut paid) = (verdict.worker, BTreeMap::<_, Vec<_>>::new());
        for receipt in feed.iter().map(|entry| &entry.receipt.receipt) {
            let own = receipt.workers.iter().filter(|earner| earner.worker == worker);
            if own.flat_map(|earner| &earner.lines).any(|line| line.credit != Credit::Forfeited) {
                let name = Name { tenant: &receipt.tenant, batch: receipt.batch };
                paid.entry(name).or_default().push(receipt);
            }
        }
        for (name, paid) in paid {
            let sightings = view.batches.get(&name).into_iter().flat_map(|batch| &batch.sightings);
            for &(line, seen) in sightings {
                let ended = match seen {
                    Seen::Missing => 0,
                    Seen::Job(job) => {
                        job.tries
                            - u32::from(matches!(job.state, JobState::Queued | JobState::Proving))
                    }
                    _ => continue,
                };
                // A run whose journal was damaged ends with no new try, and so does an upload's.
                let is_given_up = |it: &&&Receipt| {
                    !it.proved && view.was_replaced(it.run, line.end)
                        || may_be_of_an_upload(view, it)
                };
                let paid = paid.len() - paid.iter().filter(is_given_up).count();
                if announced.before(line).is_some_and(|(number, _)| number >= verdict.number) {
                    hold!(
                        report,
                        Receipts,
                        paid <= ended as usize,
                        "{name} pays {worker} for a run that ended after {line} and its verdict"
                    );
                }
            }
        }
    }
}

/// Where no proof vouches for its answers, a worker is paid only if one of them was true. It is paid
/// for no false one, unless the run is proved and the inputs of its trials were damaged.
fn pays_nobody_for_garbage(view: &View, feed: &[NumberedReceipt], report: &mut Report) {
    let lies = view.record.logs.iter().filter(|each| each.event == Event::Lie);
    let lies: BTreeSet<_> = lies.map(|lie| (lie.worker, lie.request)).collect();
    // These log every request and answer, so their silence shows that they signed nothing.
    let seen = view.record.logs.iter().filter(|each| each.event == Event::Seen);
    let keep_logs: BTreeSet<_> = seen.map(|each| each.worker).collect();
    let (mut answers, mut has_a_truth) = (BTreeMap::new(), BTreeMap::new());
    let mut truths = BTreeMap::<_, BTreeSet<_>>::new();
    for each in &view.record.logs {
        let Event::Signed(answer) = each.event else { continue };
        let asked = (each.worker, each.request);
        // Of two different answers to one request, a rogue makes one true.
        let is_second = *answers.entry(asked).or_insert(answer) != answer;
        let is_true = is_second || !lies.contains(&asked);
        *has_a_truth.entry((each.worker, each.run)).or_insert(false) |= is_true;
        let step = (each.worker, each.run, each.chunk, each.step.to_string());
        truths.entry(step).or_default().extend(is_true.then_some(each.request));
    }
    for NumberedReceipt { number, receipt: signed } in feed {
        let Receipt { run, proved, workers, steps, .. } = &signed.receipt;
        let is_exact = !(*proved && lost_inputs(view, &signed.receipt));
        let needs_a_truth = |credit| match credit {
            Credit::Used | Credit::UsedHedge | Credit::Spare => !proved,
            Credit::Redone => true,
            Credit::Late | Credit::Forfeited | Credit::Unchecked => false,
        };
        for earner in workers.iter().filter(|it| it.lines.iter().any(|l| needs_a_truth(l.credit))) {
            let signed = has_a_truth.get(&(earner.worker, *run));
            let earned = signed.copied().unwrap_or(!keep_logs.contains(&earner.worker));
            hold!(report, Receipts, earned, "receipt {number} pays {} for lies", earner.worker);
            let mut paid = BTreeMap::<_, usize>::new();
            for line in earner.lines.iter().filter(|it| is_exact && needs_a_truth(it.credit)) {
                let step = steps.get(line.barrier as usize).cloned().unwrap_or_default();
                *paid.entry((earner.worker, *run, line.chunk, step)).or_default() += 1;
            }
            for (step, lines) in paid {
                let are_true = truths.get(&step).is_none_or(|all| all.len() >= lines);
                hold!(report, Receipts, are_true, "receipt {number} pays for a false {step:?}");
            }
        }
    }
}

fn lost_inputs(view: &View, Receipt { tenant, batch, run, .. }: &Receipt) -> bool {
    let batch = view.batches.get(&Name { tenant, batch: *batch });
    batch.is_some_and(|it| view.damaged_inputs(it, u64::MAX).next().is_some())
        || view.damaged_journal(*run, u64::MAX)
}

fn pays_fairly(
    view: &View,
    convicts: &BTreeSet<(Address, Id)>,
    number: u64,
    receipt: &Receipt,
    report: &mut Report,
) {
    // Only the loss of a witness or of the run's replies excuses work that is neither paid nor forfeited.
    let mut damaged = view.damage().flat_map(|damage| &damage.places);
    let may_lack_data = damaged.any(|place| place.key().starts_with("_uploads/"))
        || view.damaged_journal(receipt.run, u64::MAX);
    let mut used = BTreeSet::new();
    for earner in &receipt.workers {
        let worker = earner.worker;
        let verdicts = || view.verdicts.into_iter().flatten().filter(|each| each.worker == worker);
        // An earlier run's receipt may be signed before the verdict, but then it says "not proved".
        // The numbers of a tenant that rewinds, which is not enrolled, do not tell its jobs apart.
        let of_job = (view.record.chain.is_none() || view.tenants.contains_key(&*receipt.tenant))
            && verdicts()
                .any(|each| (&each.tenant, each.batch) == (&receipt.tenant, receipt.batch));
        let lied_here = convicts.contains(&(worker, receipt.run)) || (of_job && receipt.proved);
        // A trial may wait for a lost witness longer than the receipt, which can then only withhold pay.
        let known = view.record.unsolved.get(&receipt.run);
        let was_untried = known.is_some_and(|&known| verdicts().all(|each| each.number >= known));
        for line in &earner.lines {
            if matches!(line.credit, Credit::Used | Credit::UsedHedge) {
                let once = used.insert((line.chunk, line.barrier));
                hold!(report, Receipts, once, "receipt {number} credits a step of a chunk twice");
            }
            let fair = match line.credit {
                Credit::Forfeited => verdicts().next().is_some(),
                Credit::Unchecked if !may_lack_data => false,
                Credit::Late | Credit::Unchecked if was_untried => true,
                Credit::Late => !convicts.contains(&(worker, receipt.run)),
                _ => !lied_here,
            };
            hold!(report, Receipts, fair, "receipt {number} gives {worker} {:?}", line.credit);
        }
    }
}

/// The workers who lied in this run and in another of the same circuit, during one spell of damage
/// to a key of their chunks in it. Either may come to blame first, and that replays the liar's other chunks too.
fn relapsers(view: &View, receipt: &Receipt) -> Vec<Address> {
    let lies = Vec::from_iter(view.record.logs.iter().filter(|it| it.event == Event::Lie));
    let circuit = |lie: &Record| {
        view.batches.get(&Name { tenant: &lie.tenant, batch: lie.batch })?.last_status()?.1.circuit
    };
    let spells = |lie: &Record| {
        let own = view.record.logs.iter().filter(|it| it.worker == lie.worker);
        let keys = own.filter(|it| circuit(it) == circuit(lie)).flat_map(|it| &it.keys);
        let keys = BTreeSet::from_iter(keys.map(|key| format!("keys/{key}")));
        Vec::from_iter(super::blame::damage_met(view, lie).filter(|it| keys.contains(it.key())))
    };
    let is_relapse = |lie: &&&Record| {
        let (own, is_alike) =
            (spells(lie), |it: &&&Record| it.worker == lie.worker && circuit(it) == circuit(lie));
        let others = lies.iter().filter(|it| it.run != lie.run).filter(is_alike);
        others.flat_map(|it| spells(it)).any(|it| own.iter().any(|&own| std::ptr::eq(own, it)))
    };
    lies.iter()
        .filter(|lie| lie.run == receipt.run)
        .filter(is_relapse)
        .map(|it| it.worker)
        .collect()
}
