//! Grumpkin, the embedded curve `y² = x³ − 17`. Its order `q` is a prime above 2^253, so no point
//! has `y = 0`, and `(0, 0)` stands for infinity.

use ark_bn254::Fr;
use ark_ec::{AffineRepr, CurveGroup, short_weierstrass::SWCurveConfig};
use ark_ff::{AdditiveGroup, Field, PrimeField};
use ark_grumpkin::{Affine, GrumpkinConfig, Projective};

use super::bits::Bit;
use crate::system::{Sum, System};

/// Of a scalar's low and high limbs.
pub const LIMB_BITS: [usize; 2] = [128, 126];

/// `[x, y]`.
pub type Point = [Sum; 2];
pub const INFINITY: Point = [Sum::ZERO, Sum::ZERO];

fn constant(point: Affine) -> Point {
    <[Fr; 2]>::from(point.xy().unwrap_or_default()).map(Sum::of)
}

/// The point, if it is a constant on the curve.
fn as_constant([x, y]: &Point) -> Option<Affine> {
    let (x, y) = (x.as_constant()?, y.as_constant()?);
    let is_infinite = [x, y] == [Fr::ZERO; 2];
    Some(if is_infinite { Affine::zero() } else { Affine::new_unchecked(x, y) })
        .filter(Affine::is_on_curve)
}

fn select(system: &mut System, condition: &Sum, then: &Point, otherwise: &Point) -> Point {
    [0, 1].map(|at| system.select(condition, &then[at], &otherwise[at]))
}

/// A point of the curve. If the bit `is_on` is set, it is `point`, which must be one.
pub fn checked(system: &mut System, point: Point, is_on: &Sum) -> Point {
    if as_constant(&point).is_some() {
        return point;
    }
    let [x, y] = select(system, is_on, &point, &INFINITY);
    let is_finite = Sum::ONE - &system.is_zero(&y);
    let (xx, yy) = (system.mul(&x, &x), system.mul(&y, &y));
    system.require(&xx, &x, &(yy - &(is_finite * GrumpkinConfig::COEFF_B)));
    [x, y]
}

/// The sum of any two points of the curve.
pub fn add(system: &mut System, p @ [x1, y1]: &Point, q @ [x2, y2]: &Point) -> Point {
    let (p_is_infinite, q_is_infinite) = (system.is_zero(y1), system.is_zero(y2));
    let (same_x, opposite_y) = (system.is_zero(&(x2 - x1)), system.is_zero(&(y1 + y2)));
    // The run is never zero: not of a chord, a tangent, or the tangent that infinity is given.
    let tangent = [system.mul(x1, x1) * Fr::from(3), y1 + y1 + &p_is_infinite];
    let [rise, run] = select(system, &same_x, &tangent, &[y2 - y1, x2 - x1]);
    let slope = system.divide(&rise, &run);
    let sum = along(system, &slope, p, x2);
    let cancel = system.mul(&same_x, &opposite_y);
    let sum = select(system, &cancel, &INFINITY, &sum);
    let sum = select(system, &q_is_infinite, p, &sum);
    select(system, &p_is_infinite, q, &sum)
}

/// The sum of two points on a line of this slope.
fn along(system: &mut System, slope: &Sum, [x1, y1]: &Point, x2: &Sum) -> Point {
    let x = system.mul_add(slope, slope, &-(x1 + x2));
    let y = system.mul_add(slope, &(x1 - &x), &-y1.clone());
    [x, y]
}

/// Only for finite points that are neither equal nor opposite, whatever a forger chooses.
fn add_distinct(system: &mut System, p @ [x1, y1]: &Point, [x2, y2]: &Point) -> Point {
    let slope = system.divide(&(y2 - y1), &(x2 - x1));
    along(system, &slope, p, x2)
}

fn double_finite(system: &mut System, p @ [x, y]: &Point) -> Point {
    let xx = system.mul(x, x);
    let slope = system.divide(&(&xx + &xx + &xx), &(y + y));
    along(system, &slope, p, x)
}

/// A point of the curve times a scalar of 254 bits, lowest first, which must be below `q`.
pub fn multiply(system: &mut System, point: &Point, scalar: &[Bit]) -> Point {
    assert_eq!(scalar.len(), LIMB_BITS[0] + LIMB_BITS[1]);
    system.require_at_most(scalar, (-ark_grumpkin::Fr::ONE).into_bigint());
    match as_constant(point) {
        Some(base) if base.is_zero() => INFINITY,
        Some(base) => by_windows(system, base.into(), scalar),
        None => {
            let is_infinite = system.is_zero(&point[1]);
            let finite = select(system, &is_infinite, &constant(Affine::generator()), point);
            let product = by_ladder(system, &finite, scalar);
            select(system, &is_infinite, &INFINITY, &product)
        }
    }
}

/// Once the highest bits spell `k`, the total is `2k + 1` times the point. Before the last step
/// `k < 2^251`, so its double is from 2 to 2^253 times the point, and neither that nor its opposite.
fn by_ladder(system: &mut System, point @ [x, y]: &Point, scalar: &[Bit]) -> Point {
    let (mut total, minus_y) = (point.clone(), -y.clone());
    for (at, &bit) in scalar.iter().enumerate().skip(1).rev() {
        let double = double_finite(system, &total);
        let signed = [x.clone(), system.select(&system.pack(&[bit]), y, &minus_y)];
        total = if at > 1 { add_distinct } else { add }(system, &double, &signed);
    }
    let excess = select(system, &system.pack(&scalar[..1]), &INFINITY, &[x.clone(), minus_y]);
    add(system, &total, &excess)
}

/// Window `i`, whose two bits spell `d`, adds `(d + 2)·4^i` times the base. That is more than all
/// before it, and with them less than `7·4^i`, which is below `q` in all but the last window.
/// The last takes the surplus off again.
fn by_windows(system: &mut System, mut base: Projective, scalar: &[Bit]) -> Point {
    let (last, mut surplus, mut tables) = (scalar.len() / 2 - 1, Projective::ZERO, Vec::new());
    for at in 0..=last {
        let first = if at < last { base.double() } else { -surplus };
        tables.extend(std::iter::successors(Some(first), |it| Some(*it + base)).take(4));
        surplus += first;
        base = base.double().double();
    }
    let (tables, mut total) = (Projective::normalize_batch(&tables), INFINITY);
    for (at, (table, bits)) in tables.chunks(4).zip(scalar.chunks(2)).enumerate() {
        let both = system.and(bits[0], bits[1]);
        let [low, high, both] = [bits[0], bits[1], both].map(|bit| system.pack(&[bit]));
        let entry = [0, 1].map(|axis| {
            let [a, b, c, d] = [0, 1, 2, 3].map(|digit| constant(table[digit])[axis].value());
            let sum = Sum::of(a) + &(&low * (b - a)) + &(&high * (c - a));
            system.name(sum + &(&both * (a + d - b - c)))
        });
        total = match at {
            0 => entry,
            _ if at < last => add_distinct(system, &total, &entry),
            _ => add(system, &total, &entry),
        };
    }
    total
}
