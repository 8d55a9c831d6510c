//! The unit in which processor time is compared between machines.

use std::hint::black_box;
use std::time::Instant;

use ark_bn254::{Fr, G1Projective};
use ark_ec::{CurveGroup, PrimeGroup, VariableBaseMSM};
use ark_ff::Field;

const POINTS: usize = 1 << 17;

/// Microseconds a point for arkworks' MSM on one thread, with full-size scalars. It is the best of
/// its runs, so a busy machine cannot flatter what is measured against it.
pub fn measure(runs: usize) -> Option<f64> {
    if runs == 0 {
        return None;
    }
    let step = G1Projective::generator() * Fr::from(7u8).inverse().expect("7 is not zero");
    let points: Vec<_> =
        std::iter::successors(Some(step), |point| Some(*point + step)).take(POINTS).collect();
    let points = G1Projective::normalize_batch(&points);
    let first = Fr::from(3u8).inverse();
    let scalars: Vec<_> =
        std::iter::successors(first, |x| Some(x.square() + Fr::ONE)).take(POINTS).collect();
    let time = |_| {
        let start = Instant::now();
        let _ = black_box(G1Projective::msm(&points, &scalars));
        start.elapsed().as_secs_f64()
    };
    Some((0..runs).map(time).reduce(f64::min)? * 1e6 / POINTS as f64)
}
