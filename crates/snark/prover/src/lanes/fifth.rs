//! Fifth powers, which are most of Poseidon's monomials.
//!
//! Along the first variable, `c·((1 − X)·a + X·b)^5` follows from the six `c·a^(5−i)·b^i`. Each is
//! `c·a` or `c·b` times `a⁴`, `a²b²` or `b⁴`: five products for a line, where its points take twelve.

use ark_ff::Field;
use shardproof_kernels::{MAX_PRODUCTS, Packed, Pass, Product, checkpoint};
use shardproof_verifier::Fr;

use super::{Sum, extend, totals};
use crate::grid;

const BINOMIALS: [u8; SIDE] = [1, 5, 10, 10, 5, 1];
const SIDE: usize = 6;

/// The same sum, for the class whose one exponent is 5.
pub(super) struct FifthPowers<'a>(pub Sum<'a>);

impl Pass for FifthPowers<'_> {
    type Output = Vec<Fr>;

    #[inline(always)]
    fn run<P: Packed>(self) -> Vec<Fr> {
        let Sum { class, width, lanes, scales, .. } = self.0;
        let lines = SIDE.pow(width as u32 - 1);
        let corners = Vec::from_iter((0..1 << (width - 1)).map(|bits| grid::corner(SIDE, bits)));
        let mut sums = vec![P::zero(); SIDE * lines * scales.len()];
        // For each of the monomials that share a reduction, these on each line.
        let mut leads = [(); 2].map(|()| vec![P::zero(); MAX_PRODUCTS * lines]);
        let mut rests = [(); 3].map(|()| vec![P::zero(); MAX_PRODUCTS * lines]);
        let (mut coefficients, many) = (Vec::new(), MAX_PRODUCTS * P::LANES);
        for (positions, own) in class.positions.chunks(many).zip(class.coefficients.chunks(many)) {
            checkpoint();
            coefficients.clear();
            for own in own.chunks(P::LANES) {
                coefficients.push(P::load(own));
            }
            for (lanes, sums) in lanes.chunks(1 << width).zip(sums.chunks_mut(SIDE * lines)) {
                for (term, positions) in positions.chunks(P::LANES).enumerate() {
                    let at = |element: usize| positions[element.min(positions.len() - 1)] as usize;
                    let own = term * lines..(term + 1) * lines;
                    let [low, middle, high] = rests.each_mut().map(|all| &mut all[own.clone()]);
                    for (end, squares) in [&mut *low, &mut *high].into_iter().enumerate() {
                        let lead = &mut leads[end][own.clone()];
                        for (values, &corner) in lanes[end..].iter().step_by(2).zip(&corners) {
                            squares[corner] = P::gather(|element| &values[at(element)]);
                            lead[corner] = coefficients[term] * squares[corner];
                        }
                        extend(lead, SIDE, &corners);
                        extend(squares, SIDE, &corners);
                    }
                    for ((low, middle), high) in low.iter_mut().zip(middle).zip(high) {
                        let (a, b) = (low.square(), high.square());
                        (*low, *middle, *high) = (a.square(), a * b, b.square());
                    }
                }
                for (point, sum) in sums.iter_mut().enumerate() {
                    let (line, power) = (point / SIDE, point % SIDE);
                    let mut terms = [Product { factors: [&*sum; 2], negated: false }; MAX_PRODUCTS];
                    for (term, at) in terms.iter_mut().zip((line..).step_by(lines)) {
                        term.factors = [&leads[power % 2][at], &rests[power / 2][at]];
                    }
                    *sum += P::sum_of_products(&terms[..coefficients.len()]);
                }
            }
        }
        at_points(&totals(&sums, scales))
    }
}

/// Each line's values, from its six sums.
fn at_points(sums: &[Fr]) -> Vec<Fr> {
    let weights = [0, 1, 2, 3, 4, 5].map(Fr::from).map(|x| {
        let weight = |(i, count)| Fr::from(count) * (Fr::ONE - x).pow([5 - i]) * x.pow([i]);
        Vec::from_iter((0..).zip(BINOMIALS).map(weight))
    });
    let value =
        |line: &[Fr], weights: &[Fr]| line.iter().zip(weights).map(|(a, b)| *a * b).sum::<Fr>();
    sums.chunks(SIDE).flat_map(|line| weights.iter().map(move |it| value(line, it))).collect()
}
