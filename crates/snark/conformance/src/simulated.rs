//! Proofs that a verifier accepts, made with the setup's secret and no witness.
//!
//! They show what a proof of any size costs to verify. No verifier's work depends on the values that
//! it is given, and these are as random as a true proof's.

use ark_ec::{AffineRepr, CurveGroup};
use ark_ff::{AdditiveGroup, Field};
use shardproof_prover::choose_stacking;
use shardproof_verifier::opening::powers::{self, Challenges, squares};
use shardproof_verifier::opening::{Opening, OpeningKey, mix_commitments, mix_values};
use shardproof_verifier::{
    Argument, Fr, G1Affine, GateChallenges, Proof, Relation, Transcript, VerifyingKey,
    address_shift, column_weights, dot, eq, interpolate, origin, public_reads,
};

use crate::Case;
use crate::opening::{in_g1, powers::Prover};

/// Values of full size, the same on every run.
struct Draws(Fr);

impl Draws {
    fn scalar(&mut self) -> Fr {
        self.0 = (self.0 + Fr::from(7)).inverse().expect("it is not zero");
        self.0
    }

    fn scalars(&mut self, count: usize) -> Vec<Fr> {
        (0..count).map(|_| self.scalar()).collect()
    }

    fn points(&mut self, count: usize) -> Vec<G1Affine> {
        self.scalars(count).into_iter().map(in_g1).collect()
    }
}

/// A key of this shape under powers of tau. It is of no circuit.
pub fn key(relation: Relation, log_rows: u8, log_slots: u8, public_inputs: usize) -> VerifyingKey {
    let columns = relation.layout(1).expect("one witness fits").key().len();
    let mut prover = Prover::new(log_rows + log_slots, None);
    prover.stride = prover.stride.min(log_rows);
    let (fixed, opening) =
        (Draws(Fr::ONE).points(columns), OpeningKey::Powers(prover.key().into()));
    VerifyingKey { log_rows, log_slots, public_inputs, insecure: true, relation, fixed, opening }
}

/// For a [`key`], with the witnesses stacked as the prover stacks them.
pub fn prove(name: &str, key: &VerifyingKey, public: &[Fr]) -> Case {
    let stacking = choose_stacking(&key.relation, key.log_slots, public.len() / key.public_inputs);
    let stacking = stacking.expect("the key has room");
    let layout = stacking.layout(&key.relation, key.log_slots).expect("it was chosen so");
    let (draws, mut transcript) = (&mut Draws(Fr::from(2)), Transcript::new(key, stacking, public));
    let (wires, helpers) =
        (draws.points(layout.wires().len()), draws.points(layout.helpers().len()));
    let mut rounds = Vec::new();
    let mut bind = |count: u8, claim: &mut Fr, transcript: &mut Transcript| {
        let round = |_| {
            let mut values = draws.scalars(layout.nodes());
            values[1] = *claim - values[0];
            let r = transcript.round(&values);
            *claim = interpolate(&values, r);
            rounds.push(values);
            r
        };
        Vec::from_iter((0..count).map(round))
    };

    let ((wiring, gates), mut claim) = (transcript.wires(&wires), Fr::ZERO);
    let rho = &bind(stacking.log_lanes, &mut claim, &mut transcript)[..];
    let (alpha, z) = transcript.helpers(&helpers);
    let argument = Argument { relation: &key.relation, layout, wiring, alpha };
    let reads = public_reads(&wiring, stacking, rho, public, key.public_inputs);
    claim -= argument.balance_weight() * reads.expect("no denominator is zero");
    let r = &bind(key.log_rows, &mut claim, &mut transcript)[..];
    let u = &bind(stacking.log_groups(), &mut claim, &mut transcript)[..];

    let GateChallenges { theta, y } =
        gates.unwrap_or(GateChallenges { theta: alpha, y: z.clone() });
    let summand = |mut row: Vec<Fr>| {
        row[layout.key()].iter_mut().for_each(|value| *value *= stacking.live(u));
        let shift = address_shift(mix_values(u, Fr::from(2)));
        row[layout.addresses()].iter_mut().for_each(|value| *value += shift);
        let [gates, helpers, balance] = argument.parts(&row, theta);
        eq(&y, &[rho, r, u].concat()) * gates + eq(&z, &[r, u].concat()) * helpers + balance
    };
    let (mut evals, helper) = (draws.scalars(layout.width()), layout.helpers().start);
    evals[helper] = solve(claim, |value| {
        evals[helper] = value;
        summand(evals.clone())
    });

    let lambda = transcript.evals(&evals);
    let commitment = mix_commitments(&[&key.fixed[..], &wires, &helpers].concat(), lambda);
    let value = dot(&evals, &column_weights(layout, lambda, origin(rho) * origin(u), origin(rho)));
    let opening = open(key, draws, &transcript, commitment, value, &[r, rho, u].concat());
    let header = (key.log_slots > 0).then_some(stacking);
    Case::new(name, key, public, &Proof { header, wires, helpers, rounds, evals, opening })
}

/// Where an affine function has this value.
fn solve(value: Fr, mut affine: impl FnMut(Fr) -> Fr) -> Fr {
    let (at_zero, at_one) = (affine(Fr::ZERO), affine(Fr::ONE));
    (value - at_zero) / (at_one - at_zero)
}

/// `S(ζ)` closes the identity, and each quotient is a division by a scalar that has `τ` in it.
fn open(
    key: &VerifyingKey,
    draws: &mut Draws,
    transcript: &Transcript,
    commitment: G1Affine,
    value: Fr,
    point: &[Fr],
) -> Opening {
    let OpeningKey::Powers(powers) = &key.opening else { panic!("the key is not of `key`") };
    let (tau, (lo, hi)) = (Prover::new(0, None).tau, point.split_at(powers.stride.into()));
    let tau_b = tau.pow([1 << (key.log_rows + key.log_slots - powers.stride)]);
    let [fold, g, s, d] = draws.points(4)[..] else { unreachable!() };
    let mut opening = powers::Opening { fold, identities: [s, d], ..Default::default() };
    let xi = opening.challenges(transcript.clone()).xi;
    opening.division = [g, ((commitment - g) * (Fr::ONE / (tau_b - xi))).into_affine()];

    let Challenges { kappa, zeta, .. } = opening.challenges(transcript.clone());
    let inverse = Fr::ONE / zeta;
    let eq_at = |point: &[Fr], x| -> Fr {
        point.iter().zip(squares(x)).map(|(&r, x)| Fr::ONE - r + r * x).product()
    };
    let side = |[g, f, s]: [Fr; 3], x: Fr, y: Fr| {
        let geometric: Fr = squares(xi * y).take(lo.len()).map(|x| Fr::ONE + x).product();
        g * eq_at(hi, y) + f * (kappa * eq_at(lo, y) - geometric) - x * s
    };
    let [mut up, down] = [(); 2].map(|()| [(); 3].map(|()| draws.scalar()));
    let rest = (kappa * value).double() - side(down, inverse, zeta);
    up[2] = solve(rest, |s| side([up[0], up[1], s], zeta, inverse));
    opening.values = [up, down];

    let nu = opening.challenges(transcript.clone()).nu;
    let quotient = |points: &[G1Affine], values: &[Fr], x: Fr| {
        let rest = mix_commitments(points, nu) - G1Affine::generator() * mix_values(values, nu);
        (rest * (Fr::ONE / (tau - x))).into_affine()
    };
    let reversed = down[0] * squares(zeta).take(hi.len()).product::<Fr>();
    opening.witnesses = [
        quotient(&[g, fold, s, d], &[&up[..], &[reversed]].concat(), zeta),
        quotient(&[g, fold, s], &down, inverse),
    ];
    Opening::Powers(opening.into())
}
