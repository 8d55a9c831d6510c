//! The end of an opening, which the combiner does alone: five MSMs of one term a block.

use ark_ec::CurveGroup;
use ark_ff::{AdditiveGroup, Field};
use rayon::prelude::*;
use shardproof_kernels::Bases;
use shardproof_verifier::opening::mix_values;
use shardproof_verifier::opening::powers::{Opening, squares};
use shardproof_verifier::{Fr, G1Affine};

use super::Dividing;
use super::polynomial::{add_multiple, divide_by_root};
use crate::multilinear::GRAIN;

pub(super) fn finish(dividing: &Dividing, g: &[Fr], quotient: G1Affine) -> Opening {
    let Dividing { start, fold, fold_commitment, xi } = dividing;
    let powers = Bases::new(&start.key.points[..g.len().max(fold.len())]);
    let mut transcript = start.transcript.clone();
    let commit = |polynomial: &[Fr]| powers.msm(polynomial).into_affine();
    let (lo, hi) = start.halves();

    let reversed: Vec<_> = g.iter().rev().copied().collect();
    let (([g_commitment, d_commitment], mut symmetric), of_fold) = (
        rayon::join(|| both([g, &reversed], commit), || tail(g, hi, along_eq)),
        tail(fold, lo, along_eq),
    );
    let division = [g_commitment, quotient];
    let kappa = transcript.opening_points(&division);

    let geometric: Vec<_> = squares(*xi).take(lo.len()).collect();
    symmetric.resize(powers.len(), Fr::ZERO);
    add_multiple(&mut symmetric, kappa, &of_fold);
    add_multiple(&mut symmetric, -Fr::ONE, &tail(fold, &geometric, |own, next, x| own + x * next));
    let identities = [commit(&symmetric), d_commitment];
    let zeta = transcript.opening_points(&identities);

    // The verifier rejects a zero, which no hash is known to give.
    let inverse = zeta.inverse().unwrap_or_default();
    let values = both([zeta, inverse], |x| [g, fold, &symmetric].map(|f| mix_values(f, x)));
    let nu = transcript.opening_values(&values);

    let polynomials = [g, fold, &symmetric, &reversed];
    let witnesses =
        both([(zeta, &polynomials[..]), (inverse, &polynomials[..3])], |(x, opened)| {
            let (mut mixed, mut weight) = (vec![Fr::ZERO; powers.len()], Fr::ONE);
            for polynomial in opened {
                add_multiple(&mut mixed, weight, polynomial);
                weight *= nu;
            }
            divide_by_root(&mut mixed, x);
            commit(&mixed)
        });
    Opening { fold: *fold_commitment, division, identities, values, witnesses }
}

fn both<T: Send, U: Send>([a, b]: [T; 2], work: impl Fn(T) -> U + Sync) -> [U; 2] {
    rayon::join(|| work(a), || work(b)).into()
}

/// A coefficient of the product with `1 − r + r/X^k`, from its own and the one `k` above.
fn along_eq(own: Fr, above: Fr, r: Fr) -> Fr {
    own + r * (above - own)
}

/// The `S` of `R(X) + R(1/X) = constant + X·S(X) + S(1/X)/X`, where `R` is `f` times one binomial
/// in `1/X^(2^k)` for each `factors[k]`, so no FFT is needed. `f` has `2^factors.len()` terms.
fn tail(f: &[Fr], factors: &[Fr], times: impl Fn(Fr, Fr, Fr) -> Fr + Sync) -> Vec<Fr> {
    let product = factors.iter().enumerate().fold(f.to_vec(), |terms, (k, &factor)| {
        let term = |index: usize| terms.get(index).copied().unwrap_or_default();
        let longer = (0..terms.len() + (1 << k)).into_par_iter().with_min_len(GRAIN);
        longer.map(|index| times(term(index.wrapping_sub(1 << k)), term(index), factor)).collect()
    });
    let (negative, positive) = (&product[..f.len() - 1], &product[f.len()..]);
    positive.iter().zip(negative.iter().rev()).map(|(up, down)| up + down).collect()
}
