use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use redb::{BackendError, StorageBackend, backends::InMemoryBackend};
use shardproof_protocol::api::{Credit, Receipt, ReceiptLine, WorkerReceipt};
use shardproof_protocol::{Identity, JobName, Note, Payslip, Says, SignedReceipt, Terms};

use super::*;

const WORKER: Address = Address([7; 20]);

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

fn count(books: &Books, from: ReceiptCursor, page: &[NumberedReceipt], price: u128) -> Result<u64> {
    books.count((0, from), page, Tally::new(Identity::from_seed([1; 32]).address()), price)?;
    Ok(books.earned_by(WORKER)?.to())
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
    assert!(change.delete_table(PRICES).unwrap() && change.delete_table(UNPOSTED).unwrap());
    assert!(change.delete_table(entries::ENTRIES).unwrap());
    change.commit().unwrap();
    books
}

#[test]
fn books_from_before_there_were_entries_set_off_a_run_once() {
    let paid = BTreeSet::from([Id([3; 16])]);
    for paid_before in [&BTreeSet::new(), &paid] {
        let dir = tempfile::tempdir().unwrap();
        let books = without_entries(dir.path(), paid_before);
        books.upgrade(6, &[].into(), &[]).unwrap();
        books.set_off(&paid, &[]).unwrap();
        assert_eq!(books.earned_by(WORKER).unwrap(), U256::from(6 * 20));
    }
}

#[test]
fn a_post_that_the_books_lack_prices_only_what_they_have_not_posted_themselves() {
    let dir = tempfile::tempdir().unwrap();
    let books = without_entries(dir.path(), &BTreeSet::new());
    books.upgrade(5, &[].into(), &[]).unwrap();
    for run in [4, 5] {
        books.agree(100).unwrap();
        let from = books.place(0, u64::MAX).unwrap();
        count(&books, from, &page(1, from, &[run]), 5).unwrap();
    }
    assert_eq!([99, 100, 101].map(|it| books.are_before(it).unwrap()), [false, false, true]);
    books.rebuild(&Prices { earlier: Vec::new(), latest: 9 }).unwrap();
    assert_eq!(books.earned_by(WORKER).unwrap(), U256::from(6 * 30 + 5 * 10 + 9 * 10));
    assert_eq!(books.prices(9).unwrap().earlier, [(0, 2, 6), (0, 3, 5)]);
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
    let books = Books::open(dir.path(), "one").unwrap();
    count(&books, 0.into(), &page(1, 0.into(), &[1, 2]), 5).unwrap();
    books.rebuild(&Prices { earlier: Vec::new(), latest: 10 }).unwrap();
    books.catch_up(100).unwrap();
    books.rebuild(&Prices { earlier: vec![(0, 0, 10)], latest: 5 }).unwrap();
    assert_eq!(books.earned_by(WORKER).unwrap(), U256::from(100 + 50));
}

/// The post is the same as if those very receipts had been counted at 10, before the price was cut.
#[test]
#[should_panic(expected = "known issue")]
fn rebuilt_books_give_no_new_receipt_the_price_of_a_lost_one_with_its_number() {
    let dir = tempfile::tempdir().unwrap();
    let [lost, rebuilt] =
        ["lost", "new"].map(|it| Books::open(&dir.path().join(it), "one").unwrap());
    count(&lost, 0.into(), &page(1, 0.into(), &[1, 2]), 10).unwrap();
    count(&rebuilt, 0.into(), &page(1, 0.into(), &[1, 3]), 5).unwrap();
    rebuilt.rebuild(&lost.prices(5).unwrap()).unwrap();
    let earned = rebuilt.earned_by(WORKER).unwrap();
    assert_eq!(earned, U256::from(100 + 50), "known issue: a post names receipts by number");
}

#[test]
fn a_run_that_is_read_again_after_a_fork_is_posted_at_its_first_price() {
    let dir = tempfile::tempdir().unwrap();
    let books = Books::open(dir.path(), "one").unwrap();
    count(&books, 0.into(), &page(1, 0.into(), &[1, 2]), 10).unwrap();
    count(&books, 0.into(), &page(1, 0.into(), &[2, 3]), 5).unwrap();
    assert_eq!(books.prices(5).unwrap().earlier, [(0, 0, 10)]);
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

#[test]
fn a_payslip_counts_once_and_only_if_it_is_this_services_from_before_a_rebuild() {
    let payslip = |run, history, at| {
        let lines = vec![(0, 0, Credit::Used)];
        let says = Says::Payslip(Payslip { costs: vec![10], lines, ..Payslip::default() });
        let job = JobName { tenant: "north".into(), batch: 0, run: Id([run; 16]) };
        Note { worker: WORKER, job, says, terms: Some(Terms::of_history(Id([history; 16]), at)) }
    };
    let dir = tempfile::tempdir().unwrap();
    let books = Books::open(dir.path(), "one").unwrap();
    count(&books, 0.into(), &page(1, 0.into(), &[1]), 3).unwrap();
    assert!(!books.recover(&payslip(2, 0, 1)).unwrap());
    books.rebuild(&Prices { earlier: Vec::new(), latest: 3 }).unwrap();
    books.set_off(&[Id([9; 16])].into(), &[]).unwrap();
    let unstamped = Note { terms: None, ..payslip(2, 0, 1) };
    for note in
        [payslip(1, 0, 1), payslip(9, 0, 1), payslip(2, 5, 1), payslip(2, 0, u64::MAX), unstamped]
    {
        assert!(!books.recover(&note).unwrap(), "{note:?}");
    }
    assert_eq!([(); 2].map(|()| books.recover(&payslip(2, 0, 1)).unwrap()), [true, false]);
    let from = books.place(0, u64::MAX).unwrap();
    assert_eq!(count(&books, from, &page(1, from, &[2]), 100).unwrap(), 3 * 20);
}

#[test]
fn a_lost_receipt_has_the_price_of_its_time_and_not_of_its_number() {
    let dir = tempfile::tempdir().unwrap();
    let books = Books::open(dir.path(), "one").unwrap();
    for (run, time, price) in [(1, 100, 10), (2, 200, 5)] {
        books.note_price(time, price).unwrap();
        count(&books, 0.into(), &page(1, 0.into(), &[run]), price).unwrap();
    }
    let rebuilt = Books::open(&dir.path().join("rebuilt"), "one").unwrap();
    rebuilt.rebuild(&books.prices(5).unwrap()).unwrap();
    assert_eq!([101, 199].map(|time| rebuilt.prices(5).unwrap().of_lost(0, 0, time)), [10, 5]);
}

#[test]
fn books_that_had_only_sums_are_rebuilt_at_the_prices_that_those_had() {
    let paid = BTreeSet::from([Id([1; 16])]);
    for (prices, has_posted) in
        [(&[10, 10, 10][..], false), (&[12, 12, 5], false), (&[9, 9, 3, 7, 7, 5], true)]
    {
        let dir = tempfile::tempdir().unwrap();
        let [old, rebuilt] =
            ["old", "new"].map(|it| Books::open(&dir.path().join(it), "one").unwrap());
        for (run, &price) in (0..).zip(prices) {
            for (books, price) in [(&old, price), (&rebuilt, 5)] {
                books.set_off(&paid, &[]).unwrap();
                let from = books.place(0, u64::MAX).unwrap();
                count(books, from, &page(1, from, &[run]), price).unwrap();
            }
            if has_posted {
                old.keep(&Sheet::new(old.earned().unwrap())).unwrap();
            }
        }
        let old = with_only_sums(old);
        old.upgrade(5, &paid, &[]).unwrap();
        let posted = old.prices(5).unwrap();
        rebuilt.rebuild(&posted).unwrap();
        assert_eq!(rebuilt.earned().unwrap(), old.earned().unwrap(), "{prices:?}");
        assert_eq!(posted.at(0, 2), prices[2]);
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
        books.set_off(&[].into(), &[claim]).unwrap();
        assert_eq!(books.earned_by(WORKER).unwrap(), U256::from(owed));
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn nor_if_that_claim_lists_no_answers_and_both_receipts_have_one_number() {
    let dir = tempfile::tempdir().unwrap();
    let books = Books::open(dir.path(), "one").unwrap();
    let claim = Settled { worker: WORKER, run: Id([1; 16]), cost: 6, ..Settled::default() };
    books.set_off(&[].into(), &[claim]).unwrap();
    let owed = count(&books, 0.into(), &page(1, 0.into(), &[1]), 1).unwrap();
    assert!(owed == 4, "known issue: it passes for the receipt that the claim was against");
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
