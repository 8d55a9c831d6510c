//! Attacks on the opening over powers of tau, on a bare column. `forged` has them in whole proofs.

use ark_ec::CurveGroup;
use ark_ff::{AdditiveGroup, Field};
use shardproof_conformance::opening::powers::{Cheat, Prover};
use shardproof_conformance::opening::{evaluate, in_g1};
use shardproof_conformance::vectors;
use shardproof_verifier::opening::powers::{Challenges, Opening};
use shardproof_verifier::{Fr, G1Affine, Transcript};

const SHAPES: [(u8, u8); 3] = [(5, 2), (3, 3), (0, 0)];

struct Attack {
    prover: Prover,
    column: Vec<Fr>,
    point: Vec<Fr>,
    commitment: G1Affine,
    claimed: Fr,
    transcript: Transcript,
}

impl Attack {
    /// Claims a value that is wrong by `error`.
    fn new((log_rows, stride): (u8, u8), cheat: Option<Cheat>, error: u8) -> Self {
        let any = |from: u64, count| (from..from + count).map(|k| Fr::from(7).pow([99 + k * k]));
        let column: Vec<_> = any(50, 1 << log_rows).collect();
        let point: Vec<_> = any(1, log_rows.into()).collect();
        let prover = Prover { stride, ..Prover::new(log_rows, cheat) };
        let (commitment, claimed) =
            (prover.commit(&column), evaluate(&column, &point) + Fr::from(error));
        let any = vectors::read("one-gate");
        let transcript = Transcript::new(&any.key, any.stacking().unwrap(), &[claimed]);
        Self { prover, column, point, commitment, claimed, transcript }
    }

    /// Whether it passes under the challenges that the prover used, and under the verifier's.
    /// `force` changes both.
    fn verdicts_with(&self, force: impl Fn(&mut Challenges)) -> [bool; 2] {
        let draw = |opening: &Opening| {
            let mut challenges = opening.challenges(self.transcript.clone());
            force(&mut challenges);
            challenges
        };
        let (opening, used) = self.prover.open(draw, &self.column, &self.point, self.claimed);
        [used, draw(&opening)].map(|challenges| {
            self.prover.key().holds(
                self.commitment,
                self.claimed,
                &self.point,
                &opening,
                &challenges,
            )
        })
    }

    fn verdicts(&self) -> [bool; 2] {
        self.verdicts_with(|_| ())
    }
}

#[test]
fn every_stride_opens_to_the_true_value_alone() {
    for shape in (0..5).flat_map(|log_rows| (0..=log_rows).map(move |stride| (log_rows, stride))) {
        assert_eq!(Attack::new(shape, None, 0).verdicts(), [true; 2], "{shape:?}");
        assert_eq!(Attack::new(shape, None, 1).verdicts(), [false; 2], "{shape:?}");
    }
}

#[test]
fn a_message_sent_late_or_a_challenge_reused_would_forge_and_is_rejected() {
    for cheat in Cheat::OF_TRANSCRIPT {
        assert_eq!(Attack::new(SHAPES[0], Some(cheat), 1).verdicts(), [true, false], "{cheat:?}");
    }
}

#[test]
fn a_long_remainder_is_stopped_by_its_reversal_alone_even_with_one_block() {
    for shape in SHAPES {
        assert_eq!(Attack::new(shape, Some(Cheat::ReversedAfterZeta), 1).verdicts(), [true, false]);
        assert_eq!(Attack::new(shape, Some(Cheat::LongRemainder), 1).verdicts(), [false; 2]);
    }
}

#[test]
fn excess_degree_is_harmless_in_the_fold_and_rejected_anywhere_else() {
    for (place, error) in (0..4).flat_map(|place| [(place, 0), (place, 1)]) {
        let attack = Attack::new(SHAPES[0], Some(Cheat::Excess(place)), error);
        assert_eq!(attack.verdicts(), [(place, error) == (0, 0); 2], "{place} {error}");
    }
    let mut attack = Attack::new(SHAPES[0], None, 0);
    attack.commitment = (attack.commitment + in_g1(attack.prover.tau.pow([32]))).into_affine();
    assert_eq!(attack.verdicts(), [false; 2]);
}

#[test]
fn exceptional_challenges_change_no_verdict_except_that_a_zero_zeta_is_rejected() {
    let forced: [fn(&mut Challenges); 7] = [
        |c| c.zeta = Fr::ONE,
        |c| c.zeta = -Fr::ONE,
        |c| c.zeta = c.xi,
        |c| c.zeta = Fr::ONE / c.xi,
        |c| c.xi = Fr::ZERO,
        |c| (c.xi, c.zeta) = (Fr::ONE, Fr::ONE),
        |c| (c.xi, c.zeta) = (Fr::from(3).pow([8]), Fr::from(3)),
    ];
    for (force, error) in forced.into_iter().flat_map(|force| [(force, 0), (force, 1)]) {
        assert_eq!(Attack::new(SHAPES[0], None, error).verdicts_with(force), [error == 0; 2]);
    }
    assert_eq!(Attack::new(SHAPES[0], None, 0).verdicts_with(|c| c.zeta = Fr::ZERO), [false; 2]);
}

/// That is why a verifier must refuse a proof that uses more slots than its key has.
#[test]
fn a_column_longer_than_the_key_opens_to_anything() {
    let mut attack = Attack::new((5, 2), Some(Cheat::BeyondTheSlots), 1);
    attack.prover.log_rows = 4;
    attack.commitment = attack.prover.commit(&attack.column);
    assert_eq!(attack.verdicts(), [true, true]);
}
