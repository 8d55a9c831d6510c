//! Honest ceremonies, and forgers who make every checksum and digest right.

use std::fs;

use ark_ec::{AffineRepr, CurveGroup};
use ark_ff::{AdditiveGroup, Field};
use shardproof_circuit::{BlockFile, BlockWriter, Format};
use shardproof_laws::proptest::{collection::vec, sample::select};
use shardproof_laws::{Codec, never_panics, resealed, values::point};
use shardproof_prover::PstSetup;
use shardproof_verifier::{Fr, G1Affine};
use tempfile::NamedTempFile;

use crate::ceremony::{FORMAT, Header};
use crate::chain::{Head, Record, draw_secrets};
use crate::table::{Table, decode, encode, layout};
use crate::{Ceremony, Error, Flaw, ProgressBars, Rejection, Result};

const QUIET: ProgressBars = &|_, _| Box::new(|_| ());

fn new_file() -> NamedTempFile {
    NamedTempFile::new().unwrap()
}

/// The last file of an honest ceremony.
fn honest(log_rows: u8, names: &[&str]) -> NamedTempFile {
    let start = new_file();
    Ceremony::start(&start, log_rows, QUIET).unwrap();
    names.iter().fold(start, |before, name| {
        let after = new_file();
        verified(&before).contribute(&after, name, b"", QUIET).unwrap();
        after
    })
}

fn verified(file: &NamedTempFile) -> Ceremony {
    Ceremony::verify(file, QUIET).unwrap()
}

fn rejection<T>(result: Result<T>) -> Rejection {
    match result.map(drop) {
        Err(Error::Rejected(rejection)) => rejection,
        other => panic!("not rejected: {other:?}"),
    }
}

fn blame(file: &NamedTempFile) -> (usize, String, Flaw) {
    match rejection(Ceremony::verify(file, QUIET)) {
        Rejection::Contribution { number, name, flaw, .. } => (number, name, flaw),
        other => panic!("nobody is named: {other}"),
    }
}

/// A ceremony's file taken apart.
#[derive(Clone)]
struct Parts {
    header: Header,
    points: Vec<G1Affine>,
}

impl Parts {
    fn of(file: &NamedTempFile) -> Self {
        let file = BlockFile::open(file, FORMAT).unwrap();
        let header: Header = file.header().unwrap();
        let points = Table::new(file, header.log_rows).unwrap().points(0..1 << header.log_rows);
        Self { header, points: points.unwrap() }
    }

    fn head(&self) -> Head {
        let follow = |head: Head, record| head.follow(record).unwrap();
        self.header.records.iter().fold(Head::start(self.header.log_rows), follow)
    }

    fn write_table(&self, file: &NamedTempFile) -> BlockWriter {
        let mut out = BlockWriter::create(file, FORMAT).unwrap();
        let blocks = self.points.chunks(layout(self.header.log_rows).1);
        blocks.for_each(|block| out.push(&encode(block)).unwrap());
        out
    }

    fn write(&self) -> NamedTempFile {
        let file = new_file();
        self.write_table(&file).finish(&self.header).unwrap();
        file
    }

    /// Mallory truly proves knowledge of `factor`, and vouches for the points as they are.
    fn vouched(mut self, factor: Fr) -> Self {
        let (table, count) = (self.write_table(&new_file()).blocks_digest(), self.head().tau.len());
        let record =
            self.head().record("mallory", table, &vec![factor; count], &draw_secrets(count, b""));
        self.header.records.push(record);
        self
    }
}

fn shifted(point: G1Affine, by: i64) -> G1Affine {
    (point + G1Affine::generator() * Fr::from(by)).into_affine()
}

#[test]
fn an_honest_ceremony_of_any_size_ends_in_a_setup_that_verifies() {
    for log_rows in [1, 2, 3, 6, 9, 13] {
        let (ceremony, file) = (verified(&honest(log_rows, &["ann", "bob"])), new_file());
        let setup = ceremony.finish(&file, QUIET).unwrap();
        assert!(!setup.is_insecure());
        ceremony.verify_setup(&setup, QUIET).unwrap();
        assert_eq!(ceremony.finish(new_file(), QUIET).unwrap().digest(), setup.digest());
    }
}

#[test]
fn known_secrets_give_the_lagrange_basis_by_its_definition() {
    let (factors, file) = (draw_secrets(5, b""), new_file());
    let start = Table::new(BlockFile::open(honest(5, &[]), FORMAT).unwrap(), 5).unwrap();
    let mut out = BlockWriter::create(&file, FORMAT).unwrap();
    start.write_scaled(&mut out, &factors, &|_| ()).unwrap();
    let record = Head::start(5).record("ann", out.blocks_digest(), &factors, &draw_secrets(5, b""));
    out.finish(&Header { log_rows: 5, records: vec![record] }).unwrap();

    let setup = verified(&file).finish(new_file(), QUIET).unwrap();
    for (row, point) in setup.points(5, 0..32).unwrap().into_iter().enumerate() {
        let side = |j: usize| if row >> j & 1 == 1 { factors[j] } else { Fr::ONE - factors[j] };
        assert_eq!(point, G1Affine::generator() * (0..5).map(side).product::<Fr>());
    }
}

#[test]
fn a_change_to_any_part_of_a_record_names_that_record() {
    let parts = Parts::of(&honest(2, &["ann", "bob", "cyd"]));
    let blamed_for = |change: &dyn Fn(&mut Record)| {
        let mut forged = parts.clone();
        change(&mut forged.header.records[1]);
        let (number, _, flaw) = blame(&forged.write());
        assert_eq!(number, 2);
        flaw
    };
    assert_eq!(blamed_for(&|record| record.name = "eve".into()), Flaw::Knowledge);
    assert_eq!(blamed_for(&|record| record.name = "\x1b[2K".into()), Flaw::Record);
    assert_eq!(blamed_for(&|record| record.table.0[0] ^= 1), Flaw::Knowledge);
    assert_eq!(blamed_for(&|record| record.tau.rotate_left(128)), Flaw::Knowledge);
    assert_eq!(blamed_for(&|record| record.tau[31] ^= 1), Flaw::Record);
    assert_eq!(blamed_for(&|record| record.tau.truncate(128)), Flaw::Record);
    assert_eq!(blamed_for(&|record| record.proof.push(0)), Flaw::Record);
    for word in 0..3 {
        assert_eq!(blamed_for(&|record| record.proof[32 * word + 31] ^= 1), Flaw::Knowledge);
    }
}

#[test]
fn secrets_of_ones_own_choosing_cannot_replace_the_others() {
    // Mallory's table and points are consistent, and she knows their secrets outright.
    let mut forged = Parts::of(&honest(3, &["mallory"]));
    forged.header.records.insert(0, Parts::of(&honest(3, &["ann"])).header.records.remove(0));
    assert_eq!(blame(&forged.write()), (2, "mallory".into(), Flaw::Knowledge));

    let mut erased = Parts::of(&honest(3, &["ann"]));
    erased.points[1..].fill(G1Affine::zero());
    assert_eq!(blame(&erased.vouched(Fr::ZERO).write()), (2, "mallory".into(), Flaw::ZeroSecret));
}

#[test]
fn a_record_cannot_be_dropped_or_moved_even_past_one_that_changes_nothing() {
    let idle = Parts::of(&honest(3, &["ann"])).vouched(Fr::ONE).write();
    let file = new_file();
    verified(&idle).contribute(&file, "cyd", b"", QUIET).unwrap();
    let (mut dropped, mut moved) = (Parts::of(&file), Parts::of(&file));
    dropped.header.records.remove(1);
    moved.header.records.swap(1, 2);
    for forged in [dropped, moved] {
        assert_eq!(blame(&forged.write()), (2, "cyd".into(), Flaw::Knowledge));
    }
}

#[test]
fn a_fork_is_valid_alone_but_does_not_continue_the_file_that_it_left_out() {
    let (first, kept, fork) = (verified(&honest(2, &["ann"])), new_file(), new_file());
    let kept = first.contribute(&kept, "bob", b"", QUIET).unwrap();
    first.contribute(&fork, "bob", b"", QUIET).unwrap();
    verified(&fork).verify_continues(&first).unwrap();
    let dropped = Rejection::Dropped { number: 2, name: "bob".into() };
    assert_eq!(rejection(verified(&fork).verify_continues(&kept)), dropped);
}

#[test]
fn the_first_participant_cannot_change_the_size() {
    let (start, smaller) = (verified(&honest(3, &[])), verified(&honest(2, &["ann"])));
    assert_eq!(rejection(smaller.verify_continues(&start)), Rejection::Resized { from: 3, to: 2 });
}

#[test]
fn any_wrong_point_names_the_contributor_who_vouched_for_it() {
    for (log_rows, rows) in [(5, (0..32).collect()), (13, vec![4095, 4096, 8191usize])] {
        let parts = Parts::of(&honest(log_rows, &["ann"]));
        for row in rows {
            let mut forged = parts.clone();
            forged.points[row] = shifted(forged.points[row], 1);
            assert_eq!(blame(&forged.write()), (1, "ann".into(), Flaw::OtherTable));
            let flaw = row.checked_ilog2().map_or(Flaw::Generator, |j| Flaw::Points(j as usize));
            assert_eq!(blame(&forged.vouched(Fr::ONE).write()), (2, "mallory".into(), flaw));
        }
    }
}

#[test]
fn errors_that_cancel_a_scaled_table_and_a_skipped_update_are_caught() {
    let parts = Parts::of(&honest(5, &["ann"]));
    for other in [17, 30] {
        let mut cancelling = parts.clone();
        cancelling.points[16] = shifted(parts.points[16], 1);
        cancelling.points[other] = shifted(parts.points[other], -1);
        assert_eq!(blame(&cancelling.vouched(Fr::ONE).write()).2, Flaw::Points(4));
    }
    let mut scaled = parts.clone();
    scaled.points.iter_mut().for_each(|point| *point = -*point);
    assert_eq!(blame(&scaled.vouched(Fr::ONE).write()).2, Flaw::Generator);
    assert_eq!(blame(&parts.vouched(Fr::from(2)).write()).2, Flaw::Points(0));
}

#[test]
fn a_point_off_the_curve_or_a_damaged_byte_is_named_too() {
    let file = honest(3, &["ann"]);
    let mut forged = Parts::of(&file);
    forged.points[5] = G1Affine::new_unchecked(1.into(), 3.into());
    assert!(matches!(blame(&forged.vouched(Fr::ONE).write()), (2, _, Flaw::Unreadable(_))));

    let bytes = fs::read(&file).unwrap();
    for at in (0..bytes.len()).step_by(7) {
        let mut damaged = bytes.clone();
        damaged[at] ^= 1;
        fs::write(&file, damaged).unwrap();
        if (12..12 + 8 * 64).contains(&at) {
            assert!(matches!(blame(&file), (1, _, Flaw::Unreadable(_))));
        } else {
            assert!(matches!(Ceremony::verify(&file, QUIET), Err(Error::Input(_))));
        }
    }
}

#[test]
fn a_start_with_a_secret_or_a_lying_size_is_refused_and_none_can_be_finished() {
    let start = verified(&honest(3, &[]));
    assert_eq!(rejection(start.finish(new_file(), QUIET)), Rejection::NoContribution);
    let mut parts = Parts::of(&honest(3, &["ann"]));
    parts.header.records.clear();
    assert_eq!(
        rejection(Ceremony::verify(parts.write(), QUIET)),
        Rejection::Start(Flaw::Points(0))
    );
    for log_rows in [0, 2, 4, 32, 255] {
        parts.header.log_rows = log_rows;
        assert!(matches!(Ceremony::verify(parts.write(), QUIET), Err(Error::Input(_))));
    }
}

#[test]
fn a_setup_with_any_wrong_point_or_other_secrets_is_rejected() {
    let (ceremony, file) = (verified(&honest(4, &["ann"])), new_file());
    let setup = ceremony.finish(&file, QUIET).unwrap();
    let flaw_in = |setup: PstSetup| match rejection(ceremony.verify_setup(&setup, QUIET)) {
        Rejection::Setup(flaw) => flaw,
        other => panic!("{other}"),
    };
    assert_eq!(flaw_in(PstSetup::insecure(new_file(), 4, 1, |_| ()).unwrap()), Flaw::OtherSecrets);

    // Wrong points whose sums on every level below are right.
    for row in (0..16).step_by(2) {
        let mut top = setup.points(4, 0..16).unwrap();
        (top[row], top[row + 1]) = (shifted(top[row], 1), shifted(top[row + 1], -1));
        let forged = PstSetup::write(new_file(), setup.tau(4), false, |_| Ok(top.clone()));
        assert_eq!(flaw_in(forged.unwrap()), Flaw::Points(0));
    }

    // One wrong point on any level, with the file's checksums made again.
    let format = Format { name: "setup", magic: *b"SHPFsrs\0", version: 1 };
    let blocks = BlockFile::open(&file, format).unwrap();
    let header: (bool, Vec<u8>, Vec<u8>) = blocks.header().unwrap();
    let levels: Vec<_> =
        (0..5).map(|number| decode(&blocks.read(number).unwrap()).unwrap()).collect();
    for (number, row) in (0..5).flat_map(|n| (0..levels[n].len()).map(move |row| (n, row))) {
        let (mut levels, forged) = (levels.clone(), new_file());
        levels[number][row] = shifted(levels[number][row], 1);
        let mut out = BlockWriter::create(&forged, format).unwrap();
        levels.iter().for_each(|level| out.push(&encode(level)).unwrap());
        out.finish(&header).unwrap();
        flaw_in(PstSetup::open(&forged).unwrap());
    }
}

#[test]
fn damage_behind_good_checksums_causes_no_panic() {
    let files = [honest(2, &[]), honest(1, &["first"])].map(|file| fs::read(file).unwrap());
    never_panics(select(files.to_vec()), |bytes| Ceremony::verify(resealed(bytes), QUIET).is_ok());
}

#[test]
fn a_block_of_the_table_has_one_encoding() {
    // The table checks a block's length before it decodes it.
    let whole = |bytes: &[u8]| decode(bytes).ok().filter(|points| 64 * points.len() == bytes.len());
    Codec::new(|points: &Vec<G1Affine>| encode(points), whole).is_canonical(vec(point(), 0..5));
}
