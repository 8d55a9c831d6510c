//! One inversion, by Bernstein and Yang's division steps ("Fast constant-time gcd computation and
//! modular inversion", 2019), here in variable time.
//!
//! Start from `f = p` and `g = x`, and keep `d·x ≡ f` and `e·x ≡ g` modulo `p`. Steps that preserve
//! the gcd drive `g` to 0 and `f` to `±1`, where `±d` is the inverse. The next 62 steps depend only
//! on the lowest 62 bits, so they are found on single words and applied as one matrix.

use super::{Field, Packed, Raw, Words, portable::Portable};

/// A signed integer: four limbs in `[0, 2^62)`, and a top limb with the sign.
type Limbs = [i64; 5];

const MASK: i64 = (1 << 62) - 1;

fn to_limbs(w: &Words) -> Limbs {
    [w[0], w[0] >> 62 | w[1] << 2, w[1] >> 60 | w[2] << 4, w[2] >> 58 | w[3] << 6, w[3] >> 56]
        .map(|limb| limb as i64 & MASK)
}

/// The rows that take `(f, g)` to `2^62` times their values 62 steps later.
/// In each row, the sizes of the entries sum to at most `2^62`.
fn next_steps(delta: &mut i64, mut f: i64, mut g: i64) -> [[i64; 2]; 2] {
    let (mut f_row, mut g_row) = ([1, 0], [0, 1]);
    let mut steps_left = 62;
    loop {
        let halvings = i64::from((g | 1 << steps_left).trailing_zeros());
        (g, f_row) = (g >> halvings, f_row.map(|entry| entry << halvings));
        (*delta, steps_left) = (*delta + halvings, steps_left - halvings);
        if steps_left == 0 {
            return [f_row, g_row];
        }
        if *delta > 0 {
            (*delta, f, g) = (-*delta, g, f.wrapping_neg());
            (f_row, g_row) = (g_row, f_row.map(|entry| -entry));
        }
        // The next `1 − δ` steps cannot swap, so together they add the multiple of `f` that clears
        // as many bits of `g`. For odd `f`, `f·(f² − 2) ≡ −1/f` to six bits.
        let bits = (1 - *delta).min(steps_left).min(6);
        let minus_inverse = f.wrapping_mul(f.wrapping_mul(f).wrapping_sub(2));
        let multiple = g.wrapping_mul(minus_inverse) & ((1 << bits) - 1);
        g = g.wrapping_add(f.wrapping_mul(multiple));
        g_row = [g_row[0] + f_row[0] * multiple, g_row[1] + f_row[1] * multiple];
    }
}

/// `Σ factor · integer`, which must be a multiple of `2^62`, divided by that.
#[inline(always)]
fn combine<const N: usize>(terms: [(i64, &Limbs); N]) -> Limbs {
    let column = |i: usize| -> i128 {
        terms.iter().map(|&(factor, limbs)| i128::from(factor) * i128::from(limbs[i])).sum()
    };
    let (mut out, mut carry) = ([0; 5], column(0) >> 62);
    for i in 1..5 {
        carry += column(i);
        (out[i - 1], carry) = (carry as i64 & MASK, carry >> 62);
    }
    out[4] = carry as i64;
    out
}

/// `1 / element`, unless it is zero.
pub(super) fn invert<F: Field>(element: F) -> Option<F> {
    if element.is_zero() {
        return None;
    }
    // The words are `x·R`. Starting `e` at `R²` in place of 1 makes the result `R/x`.
    let p = to_limbs(&F::P);
    let (mut f, mut g, mut delta) = (p, to_limbs(element.words()), 1);
    let (mut d, mut e) = ([0; 5], to_limbs(&F::R_SQUARED));
    // The paper's theorem 11.2 allows at most 12 rounds, and each adds at most `p` to `|d|`, `|e|`.
    while g != [0; 5] {
        let rows = next_steps(&mut delta, f[0], g[0]);
        [f, g] = rows.map(|[u, v]| combine([(u, &f), (v, &g)]));
        [d, e] = rows.map(|[u, v]| {
            let low = u.wrapping_mul(d[0]).wrapping_add(v.wrapping_mul(e[0]));
            combine([(u, &d), (v, &e), (low.wrapping_mul(F::MINUS_INVERSE as i64) & MASK, &p)])
        });
    }
    let [d0, d1, d2, d3, _] = d.map(|limb| limb as u64);
    let low = [d0 | d1 << 62, d1 >> 2 | d2 << 60, d2 >> 4 | d3 << 58, d3 >> 6];
    let high = Portable::<F>::from_integers(|_| d[4]) * Portable::read(|_| &[0, 0, 0, 1 << 56]);
    let inverse = high + Portable::read(|_| &low);
    Some(if f[4] < 0 { -inverse } else { inverse }.sum())
}
