//! An opening over powers of tau: a variant of Mercury, argued in `docs/protocol.md`.
//!
//! With `m = 2^stride` and `b = 2^n / m`, row `j + m·i` of a column is the coefficient of
//! `X^(i + b·j)` in `c`. The point is `lo`, its first `stride` coordinates, and then `hi`.
//!
//! ```text
//! F_j = Σ_i eq(hi, i)·row[j + m·i]        c = (X^b − ξ)·q + g        D = X^(b−1)·g(1/X)
//! R   = g(X)·E_hi(1/X) + F(X)·(κ·E_lo(1/X) − A(1/X))
//! R(X) + R(1/X) = 2κv + X·S(X) + S(1/X)/X
//! ```
//!
//! `E_x` has the coefficients `eq(x, i)`, and `A` the first `m` powers of `ξ`.

use ark_bn254::G1Projective;
use ark_ec::{AffineRepr, CurveGroup};
use ark_ff::{AdditiveGroup, Field};

use super::{balances, mix_commitments, mix_values};
use crate::encoding::{
    G1_BYTES, Reader, SCALAR_BYTES, Word, integer_word, write_g1, write_g2, write_scalar,
};
use crate::{DecodeError, Fr, G1Affine, G2Affine, Transcript};

/// As a number it is above the modulus, so no key of PST begins with it.
pub(super) const TAG: Word = *b"shardproof powers of tau v1\0\0\0\0\0";
pub(super) const OPENING_BYTES: usize = 6 * SCALAR_BYTES + 7 * G1_BYTES;

/// What a verifier needs of the powers of tau.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Key {
    /// A block has `2^stride` rows.
    pub stride: u8,
    /// `τ·G2`.
    pub tau: G2Affine,
    /// `τ^b·G2`, where `b` is the number of blocks.
    pub tau_b: G2Affine,
}

/// The prover's five messages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Opening {
    /// The commitment to `F`.
    pub fold: G1Affine,
    /// Those to `g` and `q`.
    pub division: [G1Affine; 2],
    /// Those to `S` and `D`.
    pub identities: [G1Affine; 2],
    /// `g, F, S` at `ζ`, and at `1/ζ`.
    pub values: [[Fr; 3]; 2],
    /// The KZG openings at `ζ`, and at `1/ζ`.
    pub witnesses: [G1Affine; 2],
}

/// One for each message, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the module has the equations")]
pub struct Challenges {
    pub xi: Fr,
    pub kappa: Fr,
    pub zeta: Fr,
    pub nu: Fr,
    pub omega: Fr,
}

impl Transcript {
    /// Absorbs one of the opening's messages of points, and draws the challenge that follows it.
    pub fn opening_points(&mut self, points: &[G1Affine]) -> Fr {
        self.absorb(points, write_g1);
        self.challenge(0)
    }

    /// Absorbs the opening's six values, and draws `ν`.
    pub fn opening_values(&mut self, values: &[[Fr; 3]; 2]) -> Fr {
        self.absorb(values.as_flattened(), write_scalar);
        self.challenge(0)
    }
}

impl Key {
    pub(super) fn write(&self, out: &mut Vec<u8>) {
        out.extend([TAG, integer_word(self.stride.into())].as_flattened());
        [self.tau, self.tau_b].iter().for_each(|point| write_g2(out, point));
    }

    /// What follows the tag.
    pub(super) fn read(from: &mut Reader, log_rows: u8) -> Result<Self, DecodeError> {
        Ok(Self { stride: from.integer("stride", log_rows)?, tau: from.g2()?, tau_b: from.g2()? })
    }

    /// Both of the verifier's equations. They show nothing unless the challenges are those of
    /// [`Opening::challenges`].
    pub fn holds(
        &self,
        commitment: G1Affine,
        value: Fr,
        point: &[Fr],
        opening: &Opening,
        &Challenges { xi, kappa, zeta, nu, omega }: &Challenges,
    ) -> bool {
        let (Some((lo, hi)), Some(inverse)) =
            (point.split_at_checked(self.stride.into()), zeta.inverse())
        else {
            return false;
        };
        let Opening { fold, division: [g, q], identities: [s, d], values, witnesses } = *opening;
        let ([up, down], [w_up, w_down]) = (values, witnesses);

        // R(x) − x·S(x), where y = 1/x.
        let side = |[g, f, s]: [Fr; 3], x: Fr, y: Fr| {
            let geometric: Fr = squares(xi * y).take(lo.len()).map(|x| Fr::ONE + x).product();
            g * eq_polynomial(hi, y) + f * (kappa * eq_polynomial(lo, y) - geometric) - x * s
        };
        if side(up, zeta, inverse) + side(down, inverse, zeta) != (kappa * value).double() {
            return false;
        }

        // D's value is computed and never sent: that is what bounds the degree of g.
        let [g_down, ..] = down;
        let reversed = g_down * squares(zeta).take(hi.len()).product::<Fr>();
        let opened = |points: &[G1Affine], values: &[Fr], x: Fr, witness: G1Affine| {
            witness * x + mix_commitments(points, nu)
                - G1Affine::generator() * mix_values(values, nu)
        };
        let at_zeta = opened(&[g, fold, s, d], &[up.as_slice(), &[reversed]].concat(), zeta, w_up);
        let at_inverse = opened(&[g, fold, s], &down, inverse, w_down);
        let left: G1Projective = (at_inverse * omega + at_zeta) * omega + q * xi + commitment - g;
        let witness = (w_down * omega + w_up) * omega;
        balances(left, [(witness.into_affine(), self.tau), (q, self.tau_b)])
    }
}

impl Opening {
    /// `transcript` has absorbed all of the proof that comes before.
    pub fn challenges(&self, mut transcript: Transcript) -> Challenges {
        Challenges {
            xi: transcript.opening_points(&[self.fold]),
            kappa: transcript.opening_points(&self.division),
            zeta: transcript.opening_points(&self.identities),
            nu: transcript.opening_values(&self.values),
            omega: transcript.opening_points(&self.witnesses),
        }
    }

    /// The values come first, so that all of a proof's scalars are together.
    pub(super) fn write(&self, out: &mut Vec<u8>) {
        self.values.as_flattened().iter().for_each(|value| write_scalar(out, value));
        let pairs = [self.division, self.identities, self.witnesses];
        [&self.fold].into_iter().chain(pairs.as_flattened()).for_each(|point| write_g1(out, point));
    }

    pub(super) fn read(from: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            values: from.array(|from| from.array(Reader::scalar))?,
            fold: from.g1()?,
            division: from.array(Reader::g1)?,
            identities: from.array(Reader::g1)?,
            witnesses: from.array(Reader::g1)?,
        })
    }
}

/// `x, x², x⁴, …`
pub fn squares(x: Fr) -> impl Iterator<Item = Fr> {
    std::iter::successors(Some(x), |x| Some(x.square()))
}

/// `E_point(x) = Π (1 − point_k + point_k·x^(2^k))`.
fn eq_polynomial(point: &[Fr], x: Fr) -> Fr {
    point.iter().zip(squares(x)).map(|(&r, x)| Fr::ONE - r + r * x).product()
}
