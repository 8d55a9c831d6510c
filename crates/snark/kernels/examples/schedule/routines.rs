//! Montgomery's product on the floating-point multiplier, [column](crate::column) by column.
//!
//! Operands are tight, as the kernel's `limbs.rs` defines it: four limbs of `u`, and one of `0.77u`.

use std::array::from_fn;

use crate::column::{Column, Start::*, Term};
use crate::graph::{Base, Graph, Operation::Add, Pair};

/// Places in the kernel's table, after those of a [`Column`].
const MINUS_INVERSE: usize = 7;
const P: usize = 8;
const POWERS: usize = 13;
const ONE: usize = 28;

fn constants(g: &mut Graph, first: usize) -> [Pair; 5] {
    from_fn(|limb| g.constant(first + limb))
}

/// For each of nine columns of `A·B`, the limbs whose numbers sum to its own.
fn of_operands(g: &mut Graph) -> [Vec<Term>; 9] {
    let [a, b] = [Base::A, Base::B].map(|base| g.limbs::<5>(base));
    from_fn(|k| (k.saturating_sub(4)..=k.min(4)).map(|i| [a[i], b[k - i]]).collect())
}

/// `A·B`, reduced.
///
/// Only the fourth column's total can pass `2^104`, so its low part is at most `1.5u + 3u + 2u`.
/// The fifth needs two totals, and the sixth is at most `2.3u + 4u`.
pub fn product(g: &mut Graph) {
    let terms = of_operands(g);
    let next = |g: &mut Graph, below: Column, start, terms: &[Term]| {
        below.next(g, start, terms[0]).plus(g, &terms[1..])
    };
    let short = |g: &mut Graph, below, terms: &[Term]| {
        let (early, last) = terms.split_at(terms.len() - 1);
        next(g, below, Middle, early).absorbing(g, last)
    };
    let c0 = Column::of(g, terms[0][0]);
    let c1 = short(g, c0, &terms[1]);
    let c2 = short(g, c1, &terms[2]);
    let c3 = next(g, c2, Raised, &terms[3]);
    let high = c3.high(g);
    let part = Column::of(g, terms[4][0]).and(g, high).plus(g, &terms[4][1..3]);
    let high = part.high(g);
    let c4 = Column::from(g, Middle, part.low).absorbing(g, &terms[4][3..]);
    let c5 = c4.next(g, Middle, terms[5][0]).and(g, high).plus(g, &terms[5][1..]);
    let c6 = next(g, c5, Middle, &terms[6]);
    let c7 = next(g, c6, Middle, &terms[7]);
    let c8 = next(g, c7, Middle, &terms[8]);
    let top = reduce(g, [c0, c1, c2, c3, c4, c5, c6, c7].map(|column| column.low), c8);
    g.output(4, top);
}

/// Divides the integer of these columns by `2^255` modulo `p`, writes four limbs and returns the top
/// one. The lowest column is at most `u`, the next two `2u`, the fifth `3u` and the others below
/// `7u`. The ninth has a low part of at most `2u`, and a sum of at most `u²`.
///
/// The three lowest are replaced by multiples of inverse powers, which adds less than `2^−49 p` to the
/// result. Multiples of `p` clear the next two, which adds at most `0.501p`. So a product of tight
/// integers ends at most `(1.01² · 0.379 + 0.502) p < 0.9p`.
///
/// The kernel checks that these multiples sum to at most `3.9u²` in a column, so the next one gets at
/// most `1.96u`. The two that are cleared have low parts of at most `4u`, and the others
/// `2u + 4u + 1.96u`.
fn reduce(g: &mut Graph, t: [Pair; 8], ninth: Column) -> Pair {
    let (p, minus_inverse) = (constants(g, P), g.constant(MINUS_INVERSE));
    let powers: [[Pair; 5]; 3] = from_fn(|i| constants(g, POWERS + 5 * i));
    let replaced = |limb: usize| -> [Term; 3] { from_fn(|i| [t[i], powers[i][limb]]) };
    let c3 = Column::from(g, Middle, t[3]).absorbing(g, &replaced(0));
    let (m3, carry) = c3.cleared(g, minus_inverse, p[0]);
    let c4 = Column::of(g, replaced(1)[0]).and(g, t[4]).plus(g, &replaced(1)[1..]);
    let c4 = c4.absorbing(g, &[[m3, p[1]]]).and(g, carry);
    let (m4, mut carry) = c4.cleared(g, minus_inverse, p[0]);
    for limb in 0..4 {
        let column = match t.get(5 + limb) {
            Some(&low) => Column::from(g, Middle, low)
                .absorbing(g, &replaced(limb + 2))
                .plus(g, &[[m3, p[limb + 2]]]),
            None => ninth,
        };
        let column = column.plus(g, &[[m4, p[limb + 1]]]).and(g, carry).settled(g);
        carry = column.high(g);
        g.output(limb, column.low);
    }
    carry
}

/// Adds `A·B` to the ten columns of `Out`. It absorbs what they held, and leaves the fifth at most
/// `3u`, and the others but the last at most `6u`.
pub fn add_product(g: &mut Graph) {
    let (terms, t) = (of_operands(g), g.limbs::<10>(Base::Out));
    let mut high = None;
    for (k, terms) in terms.iter().enumerate() {
        let (early, late) = terms.split_at(if terms.len() == 4 { 2 } else { terms.len().min(3) });
        let mut column = Column::from(g, Raised, t[k]).absorbing(g, early);
        if late.len() == 2 && k != 4 {
            column = column.absorbing(g, late);
        }
        if let Some(high) = high {
            column = column.and(g, high);
        }
        let mut own = column.high(g);
        if k == 4 {
            column = Column::from(g, Raised, column.low).absorbing(g, late);
            let more = column.high(g);
            own = g.apply(Add, [own, more]);
        }
        g.output(k, column.low);
        high = Some(own);
    }
    let top = g.apply(Add, [t[9], high.expect("there are nine columns")]);
    g.output(9, top);
}

/// The ten columns of `A`, as [`add_product`] leaves them, reduced.
pub fn reduce_columns(g: &mut Graph) {
    let mut t = g.limbs::<10>(Base::A);
    for k in [0, 1, 2, 8] {
        let column = Column::from(g, Middle, t[k]).settled(g);
        let over = column.high(g);
        (t[k], t[k + 1]) = (column.low, g.apply(Add, [t[k + 1], over]));
    }
    let ninth = Column::from(g, Middle, t[8]);
    let carry = reduce(g, from_fn(|k| t[k]), ninth);
    let top = g.apply(Add, [t[9], carry]);
    g.output(4, top);
}

/// The six columns of `v·one + q·p`, where `A` holds `v` and `q`, both below `2^34` in size.
pub fn small_multiples(g: &mut Graph) {
    let ([v, q], one, p) = (g.limbs(Base::A), constants(g, ONE), constants(g, P));
    let mut column = Column::of(g, [v, one[0]]);
    for limb in 0..5 {
        if limb > 0 {
            column = column.next(g, Middle, [v, one[limb]]);
        }
        column = column.plus(g, &[[q, p[limb]]]);
        g.output(limb, column.low);
    }
    let high = column.high(g);
    g.output(5, high);
}
