//! After a false opening, blame tries the proof with only the openings put right.

use crate::bench::{Bench, HONEST, Says, Turn, address};

const LIAR: u8 = 1;

#[test]
fn only_the_first_chunk_with_a_false_opening_is_replayed_in_full() {
    let (mut bench, last) = (Bench::new(), Bench::new().barriers() - 1);
    let script = |turn: &Turn| match turn.chunk {
        0..3 if turn.barrier == last => turn.by(LIAR, Says::Garbage),
        0..4 => turn.by(LIAR, Says::Truth),
        _ => (HONEST, Says::Truth),
    };
    bench.run(script).unwrap();
    assert_eq!((&bench.read, bench.rewinds()), (&vec![0, 1, 2], vec![last]));
    let steps = bench.assignment.plan.barriers();
    let opening = steps[0].cost / 4 + steps[last].cost;
    assert_eq!(bench.cost, 2 * opening + steps.iter().map(|it| it.cost).sum());
    assert!(bench.audit(true).is_zero());
}

/// That chunk passes every check, so only the proof shows that the openings were not all.
#[test]
fn a_false_opening_beside_a_flawless_run_on_another_witness_spoils_one_attempt() {
    for lifetime in [usize::MAX, 1] {
        let (mut bench, last) = (Bench { lifetime, ..Bench::new() }, Bench::new().barriers() - 1);
        let script = |turn: &Turn| match turn.chunk {
            0 | 1 if turn.barrier == last => turn.by(LIAR, Says::Garbage),
            0 | 1 => turn.by(LIAR, Says::Truth),
            2 => turn.by(LIAR, Says::OtherWitness),
            _ => (HONEST, Says::Truth),
        };
        bench.run(script).unwrap();
        assert_eq!((bench.rewinds(), bench.convicts), (vec![0], [address(LIAR)].into()));
    }
}

#[test]
fn a_false_opening_hides_no_other_liar_in_its_chunk() {
    let last = Bench::new().barriers() - 1;
    for wrong in 0..=last {
        let mut bench = Bench::with_two_attempts();
        let script = |turn: &Turn| match turn.chunk {
            1 if turn.barrier == wrong => turn.by(3, Says::Garbage),
            0..3 if turn.barrier == last => turn.by(LIAR, Says::Garbage),
            0..3 => turn.by(LIAR, Says::Truth),
            _ => (HONEST, Says::Truth),
        };
        bench.run(script).unwrap();
        assert_eq!((bench.rewinds().len(), bench.convicts), (1, [LIAR, 3].map(address).into()));

        // An attempt that is cut short before the false opening is a second, and no whole one.
        let mut bench = Bench::new();
        bench.run(script).unwrap();
        assert!(bench.rewinds().len() <= 2 && bench.shown[&last].len() <= 2);
        assert_eq!(bench.convicts, [LIAR, 3].map(address).into());
    }
}
