use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use redb::{BackendError, StorageBackend, backends::InMemoryBackend};
use shardproof_protocol::api::{Credit, Receipt, ReceiptLine, WorkerReceipt};
use shardproof_protocol::{Identity, Note, SignedReceipt};

use super::upgrade::UNPOSTED;
use super::*;
use crate::market::prices::CLOCK;

const WORKER: Address = Address([7; 20]);
const POST: B256 = B256::repeat_byte(1);
const OTHER_POST: B256 = B256::repeat_byte(2);

/// Each run earns a cost of 10, and has a line that earns nothing.
fn page(signer: u8, from: ReceiptCursor, runs: &[u8]) -> Vec<NumberedReceipt> {
    let mut page = Vec::<NumberedReceipt>::new();
    for &run in runs {
        let at = page.last().map_or(from, NumberedReceipt::cursor);
        let line = |credit| ReceiptLine { chunk: 0, barrier: 0, credit };
        let lines = vec![line(Credit::Used), line(Credit::Late)];
        let receipt = Receipt {
            number: at.from,
            previous: at.after,
            run: Id([run; 16]),
            costs: vec![10],
            workers: vec![WorkerReceipt { worker: WORKER, lines }],
            ..Receipt::default()
        };
        page.push(SignedReceipt::sign(&Identity::from_seed([signer; 32]), receipt).into());
    }
    page
}

/// With `runs` that began at these times.
fn timed(from: ReceiptCursor, runs: &[(u8, u64)]) -> Vec<NumberedReceipt> {
    let mut all = Vec::<NumberedReceipt>::new();
    for &(run, began) in runs {
        let receipt = page(1, all.last().map_or(from, NumberedReceipt::cursor), &[run]).remove(0);
        let receipt = Receipt { began: Some(began), ..receipt.receipt.receipt };
        all.push(SignedReceipt::sign(&Identity::from_seed([1; 32]), receipt).into());
    }
    all
}

fn read(books: &Books, from: ReceiptCursor, page: &[NumberedReceipt]) -> Result<u64> {
    books.count((0, from), page, Tally::new(Identity::from_seed([1; 32]).address()))?;
    Ok(earned(books))
}

fn earned(books: &Books) -> u64 {
    books.earned_by(WORKER).unwrap().to()
}

/// As a market opens them that starts at this price.
fn started(dir: &Path, price: u128) -> Books {
    let books = Books::open(dir, "one").unwrap();
    books.upgrade((price, price), &[].into(), &[]).unwrap();
    books
}

/// The first price, and then each change with its time.
fn list(first: u128, changes: &[(u64, u128)]) -> Prices {
    let mut prices = Prices::only(first);
    changes.iter().for_each(|&(from, price)| _ = prices.change(from, price));
    prices
}

/// As 507f417b read a page, at the price of its day. The books stay that version's.
fn count(books: &Books, from: ReceiptCursor, page: &[NumberedReceipt], price: u128) -> Result<u64> {
    let change = books.change()?;
    change.open_table(IN_FORCE)?.insert((), &*serde_json::to_vec(&Prices::only(price))?)?;
    change.commit()?;
    let (earned, change) = (read(books, from, page)?, books.change()?);
    for NumberedReceipt { number, .. } in page {
        change.open_table(POSTED_PRICES)?.insert((0, *number), price)?;
        change.open_table(UNPOSTED)?.insert((0, *number), ())?;
    }
    change.commit()?;
    Ok(earned)
}

/// As that version noted a post of its own.
fn agree(books: &Books) {
    let change = books.change().unwrap();
    change.delete_table(UNPOSTED).unwrap();
    change.commit().unwrap();
}

#[test]
fn a_run_is_paid_once_at_the_price_of_its_day_through_restarts_and_forks() {
    let dir = tempfile::tempdir().unwrap();
    let books = Books::open(dir.path(), "one").unwrap();
    books.set_off(&[Id([9; 16])].into(), &[]).unwrap();
    assert_eq!(count(&books, 0.into(), &page(1, 0.into(), &[1, 9, 2, 3]), 1).unwrap(), 30);
    drop(books);
    assert!(Books::open(dir.path(), "another").is_err());
    let books = Books::open(dir.path(), "one").unwrap();
    let fork = books.place(0, 1).unwrap();
    assert_eq!(count(&books, fork, &page(1, fork, &[3, 4]), 100).unwrap(), 1030);
    assert_eq!([0, 1].map(|cell| books.place(cell, u64::MAX).unwrap().from), [3, 0]);
}

#[test]
fn what_was_paid_by_hand_is_set_off_once_whether_it_is_given_before_or_after_its_receipt() {
    let claim = |run| Settled {
        worker: WORKER,
        run: Id([run; 16]),
        cost: 3,
        in_full: true,
        ..Settled::default()
    };
    let dir = tempfile::tempdir().unwrap();
    let books = Books::open(dir.path(), "one").unwrap();
    books.set_off(&[].into(), &[claim(1)]).unwrap();
    assert_eq!(count(&books, 0.into(), &page(1, 0.into(), &[1, 2, 3]), 2).unwrap(), 2 * 27);
    for _ in 0..2 {
        books.set_off(&[Id([3; 16])].into(), &[claim(1), claim(2), claim(3)]).unwrap();
        assert_eq!(books.earned_by(WORKER).unwrap(), U256::from(2 * 14));
    }
}

/// Three runs at a price of 6, in books that have only sums.
fn without_entries(dir: &Path, paid: &BTreeSet<Id>) -> Books {
    let books = Books::open(dir, "one").unwrap();
    books.set_off(paid, &[]).unwrap();
    count(&books, 0.into(), &page(1, 0.into(), &[1, 2, 3]), 6).unwrap();
    with_only_sums(books)
}

fn with_only_sums(books: Books) -> Books {
    let change = books.change().unwrap();
    assert!(change.delete_table(POSTED_PRICES).unwrap() && change.delete_table(UNPOSTED).unwrap());
    assert!(change.delete_table(entries::ENTRIES).unwrap());
    change.open_table(LISTS).unwrap().retain(|_, _| false).unwrap();
    change.commit().unwrap();
    books
}

#[test]
fn books_from_before_there_were_entries_set_off_a_run_once() {
    let paid = BTreeSet::from([Id([3; 16])]);
    for paid_before in [&BTreeSet::new(), &paid] {
        let dir = tempfile::tempdir().unwrap();
        let books = without_entries(dir.path(), paid_before);
        books.upgrade((6, 6), &[].into(), &[]).unwrap();
        books.set_off(&paid, &[]).unwrap();
        assert_eq!(books.earned_by(WORKER).unwrap(), U256::from(6 * 20));
    }
}

#[test]
fn a_post_that_the_books_lack_prices_only_what_they_have_not_posted_themselves() {
    let dir = tempfile::tempdir().unwrap();
    let books = without_entries(dir.path(), &BTreeSet::new());
    books.upgrade_sums(5, &[].into(), &[]).unwrap();
    for run in [4, 5] {
        agree(&books);
        let from = books.place(0, u64::MAX).unwrap();
        count(&books, from, &page(1, from, &[run]), 5).unwrap();
    }
    books.upgrade((9, 9), &[].into(), &[]).unwrap();
    assert_eq!(books.prices_after(POST).unwrap(), None);
    let prices = books.adopt(POST, Prices::only(9)).unwrap();
    assert_eq!(earned(&books), 6 * 30 + 5 * 10 + 9 * 10);
    assert_eq!(prices.numbered, [(0, 2, 6), (0, 3, 5)]);
    assert_eq!(books.prices_after(POST).unwrap(), Some(prices));
}

/// A disk that takes nothing once its flag is set.
#[derive(Debug)]
struct Fills(InMemoryBackend, Arc<AtomicBool>);

impl StorageBackend for Fills {
    fn len(&self) -> Result<u64, BackendError> {
        self.0.len()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.0.read(offset, out)
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.0.set_len(len)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.0.sync_data()
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        match self.1.load(SeqCst) {
            true => Err(io::Error::from(io::ErrorKind::StorageFull).into()),
            false => self.0.write(offset, data),
        }
    }
}

#[test]
fn books_that_a_write_has_failed_on_are_opened_again() {
    let (dir, is_full) = (tempfile::tempdir().unwrap(), Arc::<AtomicBool>::default());
    let books = Books::open(dir.path(), "one").unwrap();
    let disk = Fills(InMemoryBackend::new(), is_full.clone());
    *locked(&books.tables) = Some(Database::builder().create_with_backend(disk).unwrap());
    let first = || count(&books, 0.into(), &page(1, 0.into(), &[1]), 1);
    for full in [true, false] {
        is_full.store(full, SeqCst);
        assert!(first().is_err());
    }
    books.mend().unwrap();
    assert_eq!(first().unwrap(), 10);
}

#[test]
fn a_page_with_a_bad_receipt_changes_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let books = Books::open(dir.path(), "one").unwrap();
    let good = page(1, 0.into(), &[1]);
    for bad in [page(2, good[0].cursor(), &[2]), page(1, 5.into(), &[2])] {
        assert!(count(&books, 0.into(), &[&good[..], &bad].concat(), 1).is_err());
    }
    assert_eq!(books.place(0, u64::MAX).unwrap().from, 0);
    assert_eq!(count(&books, 0.into(), &good, 1).unwrap(), 10);
}

#[test]
fn a_first_start_that_was_killed_is_made_again() {
    let dir = tempfile::tempdir().unwrap();
    let draft = dir.path().join("books.new");
    std::fs::write(&draft, [0; 4096]).unwrap();
    drop(super::Books::open(dir.path(), "contract").unwrap());
    assert!(!draft.exists());
    assert!(super::Books::open(dir.path(), "another").is_err());
}

#[test]
fn a_later_post_corrects_the_prices_that_an_earlier_one_gave() {
    let dir = tempfile::tempdir().unwrap();
    let books = started(dir.path(), 5);
    read(&books, 0.into(), &page(1, 0.into(), &[1, 2])).unwrap();
    books.adopt(POST, Prices::only(10)).unwrap();
    books.adopt(OTHER_POST, Prices::only(5).with_numbered(vec![(0, 0, 10)])).unwrap();
    assert_eq!(earned(&books), 100 + 50);
}

/// Runs 1 and 2 were paid at 10 before the price was cut. A restore has given run 3 the number of run 2.
#[test]
fn rebuilt_books_give_no_new_receipt_the_price_of_a_lost_one_with_its_number() {
    let dir = tempfile::tempdir().unwrap();
    let rebuilt = started(dir.path(), 5);
    read(&rebuilt, 0.into(), &timed(0.into(), &[(1, 100), (3, 400)])).unwrap();
    rebuilt.adopt(POST, list(10, &[(300, 5)])).unwrap();
    assert_eq!(earned(&rebuilt), 100 + 50);
}

#[test]
fn a_run_has_the_price_of_its_start_whenever_it_is_read_and_whichever_post_is_the_last() {
    let dir = tempfile::tempdir().unwrap();
    let (books, all) = (started(dir.path(), 10), timed(0.into(), &[(1, 300), (2, 299), (3, 301)]));
    assert_eq!(read(&books, 0.into(), &all[..1]).unwrap(), 100);
    books.count_by(POST, &list(10, &[(300, 5)])).unwrap();
    assert_eq!(read(&books, all[0].cursor(), &all[1..]).unwrap(), 50 + 100 + 50);
    assert_eq!(books.last_began().unwrap(), Some(301));
    // The chain goes back to a post that another life of the market made.
    books.adopt(OTHER_POST, list(10, &[(301, 7)])).unwrap();
    assert_eq!(earned(&books), 100 + 100 + 70);
    books.count_by(POST, &books.prices_after(POST).unwrap().unwrap()).unwrap();
    assert_eq!(earned(&books), 50 + 100 + 50);
}

#[test]
fn a_change_of_price_outlasts_an_earlier_post_that_is_mined_late_or_comes_back() {
    let dir = tempfile::tempdir().unwrap();
    let books = started(dir.path(), 10);
    let sheets = [1, 2].map(|wei| Sheet::new([(WORKER, U256::from(wei))].into(), None));
    sheets.iter().for_each(|sheet| books.keep(sheet, &list(10, &[])).unwrap());
    let [mined, pending] = sheets.map(|it| it.root());
    books.count_by(mined, &list(10, &[(300, 5), (400, 7)])).unwrap();
    let all = timed(0.into(), &[(1, 299), (2, 300), (3, 400)]);
    assert_eq!(read(&books, 0.into(), &all).unwrap(), 100 + 50 + 70);
    for root in [pending, B256::ZERO] {
        books.count_by(root, &books.prices_after(root).unwrap().unwrap()).unwrap();
        assert_eq!(earned(&books), 100 + 50 + 70);
    }
    // A post with another list still has the last word.
    for other in [list(9, &[]), list(10, &[(300, 6)]), list(10, &[(301, 5)])] {
        let sheet = Sheet::new(Earned::new(), other.seal().or(Some(POST)));
        books.keep(&sheet, &other).unwrap();
        assert_eq!(books.prices_after(sheet.root()).unwrap(), Some(other));
    }
}

#[test]
fn books_of_507f417b_keep_each_price_and_give_them_to_books_that_are_rebuilt() {
    let dir = tempfile::tempdir().unwrap();
    let (books, all) = (Books::open(dir.path(), "one").unwrap(), page(1, 0.into(), &[1, 2, 3, 4]));
    count(&books, 0.into(), &all[..2], 10).unwrap();
    agree(&books);
    count(&books, all[1].cursor(), &all[2..3], 5).unwrap();
    for _ in 0..2 {
        books.upgrade((10, 7), &[].into(), &[]).unwrap();
    }
    let mut prices = books.prices_after(B256::ZERO).unwrap().unwrap();
    prices.change(300, 2);
    books.count_by(POST, &prices).unwrap();
    let all = [all.clone(), timed(all[3].cursor(), &[(5, 299), (6, 300)])].concat();
    assert_eq!(read(&books, all[2].cursor(), &all[3..]).unwrap(), 200 + 50 + 70 + 70 + 20);
    let rebuilt = started(&dir.path().join("rebuilt"), 2);
    read(&rebuilt, 0.into(), &all).unwrap();
    assert_eq!(rebuilt.adopt(POST, prices.clone()).unwrap(), prices);
    assert_eq!(earned(&rebuilt), earned(&books));
}

#[test]
fn a_second_receipt_does_not_pay_what_a_claim_against_the_first_has_paid() {
    let dir = tempfile::tempdir().unwrap();
    let books = Books::open(dir.path(), "one").unwrap();
    let (worker, run) = (WORKER, Id([1; 16]));
    let claim = Settled { worker, run, cost: 6, beyond: Some(4), ..Settled::default() };
    books.set_off(&[].into(), &[claim]).unwrap();
    assert_eq!(count(&books, 0.into(), &page(1, 0.into(), &[1]), 1).unwrap(), 4);
}

/// Of a run that earned a cost of 10, written `at` that time.
fn payslip_of(run: u8, history: u8, at: u64, began: Option<u64>) -> Note {
    let receipt = page(1, 0.into(), &[run]).remove(0).receipt.receipt;
    let (history, steps) = (Id([history; 16]), vec!["wires".into()]);
    Note::payslip(&Receipt { history, began, steps, ..receipt }, WORKER, at)
}

#[test]
fn a_payslip_counts_once_and_only_if_it_is_this_services_from_before_a_rebuild() {
    let payslip = |run, history, at| payslip_of(run, history, at, None);
    let dir = tempfile::tempdir().unwrap();
    let books = started(dir.path(), 3);
    read(&books, 0.into(), &page(1, 0.into(), &[1])).unwrap();
    assert!(!books.recover(&payslip(2, 0, 1), None).unwrap());
    books.adopt(POST, Prices::only(3)).unwrap();
    books.set_off(&[Id([9; 16])].into(), &[]).unwrap();
    let unstamped = Note { terms: None, ..payslip(2, 0, 1) };
    for note in
        [payslip(1, 0, 1), payslip(9, 0, 1), payslip(2, 5, 1), payslip(2, 0, u64::MAX), unstamped]
    {
        assert!(!books.recover(&note, None).unwrap(), "{note:?}");
    }
    assert_eq!([(); 2].map(|()| books.recover(&payslip(2, 0, 1), None).unwrap()), [true, false]);
    let from = books.place(0, u64::MAX).unwrap();
    assert_eq!(count(&books, from, &page(1, from, &[2]), 100).unwrap(), 3 * 20);
}

#[test]
fn a_history_with_no_receipt_left_is_this_services_if_it_has_accepted_answers_of_one_run() {
    let dir = tempfile::tempdir().unwrap();
    let books = started(dir.path(), 3);
    read(&books, 0.into(), &page(1, 0.into(), &[1])).unwrap();
    books.adopt(POST, Prices::only(3)).unwrap();
    let note = |run, history| payslip_of(run, history, 1, None);
    let accepted = |run, deployment| Note {
        says: shardproof_protocol::Says::Accepted(Vec::new()),
        ..note(run, deployment)
    };
    for other in [accepted(2, 5), accepted(3, 0), note(2, 0)] {
        assert!(!books.recover(&note(2, 5), Some(&other)).unwrap(), "{other:?}");
    }
    assert!(books.recover(&note(2, 5), Some(&accepted(2, 0))).unwrap());
    assert_eq!([5, 6].map(|it| books.recover(&note(it, it), None).unwrap()), [true, false]);
}

#[test]
fn a_lost_receipt_has_the_price_of_its_time_and_not_of_its_number_or_its_payslip() {
    let dir = tempfile::tempdir().unwrap();
    let books = started(dir.path(), 5);
    read(&books, 0.into(), &timed(0.into(), &[(1, 900_000)])).unwrap();
    // An earlier version posted that its price was 30 until second 100.
    let posted = list(10, &[(300_000, 5)]).with_numbered(vec![(0, 0, 20), (CLOCK, 100, 30)]);
    books.adopt(POST, posted).unwrap();
    for (run, at, began, price) in [
        (2, 800_000, Some(299_999), 10),
        (3, 300_001, Some(300_000), 5),
        (4, 100_000, None, 30),
        (5, 101_000, None, 10),
    ] {
        let before = earned(&books);
        assert!(books.recover(&payslip_of(run, 0, at, began), None).unwrap());
        assert_eq!(earned(&books) - before, 10 * price, "run {run}");
    }
}

#[test]
fn books_that_had_only_sums_are_rebuilt_at_the_prices_that_those_had() {
    let paid = BTreeSet::from([Id([1; 16])]);
    for (prices, has_posted) in
        [(&[10, 10, 10][..], false), (&[12, 12, 5], false), (&[9, 9, 3, 7, 7, 5], true)]
    {
        let dir = tempfile::tempdir().unwrap();
        let old = Books::open(&dir.path().join("old"), "one").unwrap();
        let rebuilt = started(&dir.path().join("new"), 5);
        [&old, &rebuilt].iter().for_each(|books| books.set_off(&paid, &[]).unwrap());
        for (run, &price) in (0..).zip(prices) {
            let from = old.place(0, u64::MAX).unwrap();
            count(&old, from, &page(1, from, &[run]), price).unwrap();
            read(&rebuilt, from, &page(1, from, &[run])).unwrap();
            if has_posted {
                old.keep(&Sheet::new(old.earned().unwrap(), None), &Prices::only(price)).unwrap();
            }
        }
        let old = with_only_sums(old);
        old.upgrade((5, 5), &paid, &[]).unwrap();
        let posted = old.prices_after(B256::ZERO).unwrap().unwrap();
        rebuilt.adopt(POST, posted.clone()).unwrap();
        assert_eq!(rebuilt.earned().unwrap(), old.earned().unwrap(), "{prices:?}");
        assert_eq!(posted.of_number(0, 2), Some(prices[2]));
    }
}

#[test]
fn a_second_receipt_does_not_pay_what_an_earlier_versions_claim_has_paid() {
    for (receipt, missing, owed) in [(7, (9, 0), 4), (0, (0, 0), 4), (0, (9, 0), 10)] {
        let dir = tempfile::tempdir().unwrap();
        let books = Books::open(dir.path(), "one").unwrap();
        let (worker, run, missing) = (WORKER, Id([1; 16]), vec![missing]);
        let claim = Settled { worker, run, cost: 6, receipt, missing, ..Settled::default() };
        books.set_off(&[].into(), std::slice::from_ref(&claim)).unwrap();
        assert_eq!(count(&books, 0.into(), &page(1, 0.into(), &[1]), 1).unwrap(), owed);
        let mut tally = Tally::new(Identity::from_seed([1; 32]).address());
        tally.add_settled(&claim);
        tally.add(&page(1, 0.into(), &[1])[0]).unwrap();
        let earned = tally.unproved_cost[&WORKER].iter().filter(|it| it.0.is_earned());
        assert_eq!(earned.map(|it| it.1).sum::<u64>(), owed);
        books.set_off(&[].into(), &[claim]).unwrap();
        assert_eq!(books.earned_by(WORKER).unwrap(), U256::from(owed));
    }
}

/// Nothing tells it from another receipt with that number, so the worker gets the benefit of the doubt.
#[test]
fn an_earlier_claim_that_lists_no_answers_takes_nothing_off_the_receipt_that_it_names() {
    let dir = tempfile::tempdir().unwrap();
    let books = Books::open(dir.path(), "one").unwrap();
    let claim = Settled { worker: WORKER, run: Id([1; 16]), cost: 6, ..Settled::default() };
    books.set_off(&[].into(), &[claim]).unwrap();
    let owed = count(&books, 0.into(), &page(1, 0.into(), &[1]), 1).unwrap();
    assert_eq!((owed, books.earned_by(WORKER).unwrap()), (10, U256::from(10)));
}

#[test]
fn a_lost_second_receipt_is_paid_once_though_its_run_ends_again() {
    let (run, signer) = (Receipt::second_of(Id([1; 16])), Identity::from_seed([1; 32]));
    let claims = [Settled { worker: WORKER, run, cost: 10, in_full: true, ..Settled::default() }];
    for (credit, is_early) in
        [(Credit::Redone, true), (Credit::Redone, false), (Credit::Unchecked, true)]
    {
        let mut receipt = page(1, 0.into(), &[1]).remove(0).receipt.receipt;
        receipt.workers[0].lines[1].credit = credit;
        receipt.steps = vec!["wires".into()];
        let again = [SignedReceipt::sign(&signer, receipt).into()];
        let dir = tempfile::tempdir().unwrap();
        let books = Books::open(dir.path(), "one").unwrap();
        books.set_off(&[].into(), &claims[..usize::from(is_early)]).unwrap();
        count(&books, 0.into(), &again, 1).unwrap();
        books.set_off(&[].into(), &claims).unwrap();
        assert_eq!(books.earned_by(WORKER).unwrap(), U256::from(10));
        let mut tally = Tally::new(signer.address());
        tally.add_settled(&claims[0]);
        tally.add(&again[0]).unwrap();
        let earned = tally.unproved_cost[&WORKER].iter().filter(|it| it.0.is_earned());
        assert_eq!(earned.map(|it| it.1).sum::<u64>(), 10);
    }
}
