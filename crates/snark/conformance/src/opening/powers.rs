//! The opening over powers of tau, on whole polynomials, and the ways to cheat at it that an
//! independent review found. Only [`Cheat::Residue`] uses `τ` other than to commit.

use ark_ff::{AdditiveGroup, Field};
use shardproof_prover::commitment::{PowersSetup, stride};
use shardproof_verifier::opening::mix_values as at;
use shardproof_verifier::opening::powers::{Challenges, Key, Opening};
use shardproof_verifier::{Fr, G1Affine, eq};

use super::{evaluate, in_g1, in_g2};

/// A way to open to a false value. Each would work if the verifier lacked one rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cheat {
    /// `F` is changed by a multiple of `Y − ξ`.
    FoldAfterXi,
    /// The pairing equation is solved for `[g]`.
    RemainderAfterKappa,
    /// `W` makes the error a multiple of `X^b − ξ`, which `Q` then takes.
    QuotientAfterKappa,
    /// A constant in `S` closes the identity.
    SymmetricAfterZeta,
    /// `g` is too long, and `D` is the constant that hides it.
    ReversedAfterZeta,
    /// Errors in `F(ζ)` and `S(ζ)` cancel in the mix.
    ValuesAfterNu,
    /// `X − ζ` and `X − 1/ζ` differ by a constant, so the two `W` can take any error.
    WitnessesAfterOmega,
    /// The same, if `ω` were `ν`.
    OmegaIsNu,
    /// One coefficient of `F` balances the two inner products, if `κ` were 1.
    KappaIsOne,
    /// The same, if `κ` were `ξ`.
    KappaIsXi,
    /// `g` is too long, and `D` is what it would be otherwise. For a verifier that believed `D(ζ)`.
    LongRemainder,
    /// `g` has a multiple of `X^b − ξ` added, which a point with more blocks than the key allows.
    BeyondTheSlots,
    /// A term far beyond the degree of `F`, `q`, `S` or `D`, by its place in that list.
    Excess(usize),
    /// `Q` is moved so that the pairing equation is off by just this, which a partner may cancel.
    Residue(Fr),
}

impl Cheat {
    /// Those that pass every check under the challenges that the cheat expects.
    pub const OF_TRANSCRIPT: [Self; 10] = [
        Self::FoldAfterXi,
        Self::RemainderAfterKappa,
        Self::QuotientAfterKappa,
        Self::SymmetricAfterZeta,
        Self::ReversedAfterZeta,
        Self::ValuesAfterNu,
        Self::WitnessesAfterOmega,
        Self::OmegaIsNu,
        Self::KappaIsOne,
        Self::KappaIsXi,
    ];
}

/// Opens columns over powers of tau, knowing tau.
#[derive(Clone, Copy)]
pub struct Prover {
    /// The secret.
    pub tau: Fr,
    /// The logarithm of the rows in all the key's slots. A column may use fewer.
    pub log_rows: u8,
    /// As in its key.
    pub stride: u8,
    /// Without one it is honest.
    pub cheat: Option<Cheat>,
}

impl Prover {
    /// With the secret of the insecure setup.
    pub fn new(log_rows: u8, cheat: Option<Cheat>) -> Self {
        Self { tau: PowersSetup::insecure_secret(1), log_rows, stride: stride(log_rows), cheat }
    }

    fn blocks(&self) -> usize {
        1 << (self.log_rows - self.stride)
    }

    /// What a verifier is given.
    pub fn key(&self) -> Key {
        let tau_b = self.tau.pow([self.blocks() as u64]);
        Key { stride: self.stride, tau: in_g2(self.tau), tau_b: in_g2(tau_b) }
    }

    fn polynomial(&self, column: &[Fr]) -> Vec<Fr> {
        let mut terms = vec![Fr::ZERO; column.len().max(1 << self.log_rows)];
        for (row, value) in column.iter().enumerate() {
            terms[(row >> self.stride) + self.blocks() * (row % (1 << self.stride))] += value;
        }
        terms
    }

    /// By evaluating the column at tau.
    pub fn commit(&self, column: &[Fr]) -> G1Affine {
        self.point(&self.polynomial(column))
    }

    fn point(&self, f: &[Fr]) -> G1Affine {
        in_g1(at(f, self.tau))
    }

    /// `draw` is the verifier's own way to challenges, so a cheat that asks it early gets the true
    /// ones exactly if the verifier is at fault. Also gives the challenges that were used.
    pub fn open(
        &self,
        draw: impl Fn(&Opening) -> Challenges,
        column: &[Fr],
        point: &[Fr],
        claimed: Fr,
    ) -> (Opening, Challenges) {
        use Cheat::*;
        let is = |cheats: &[Cheat]| self.cheat.is_some_and(|cheat| cheats.contains(&cheat));
        let excess = |f: Vec<Fr>, place| match is(&[Excess(place)]) {
            true => plus(&f, Fr::ONE, &monomial((1 << self.log_rows) + 8)),
            false => f,
        };
        let (c, b, (lo, hi)) =
            (self.polynomial(column), self.blocks(), point.split_at(self.stride.into()));
        let (eq_lo, eq_hi, error) = (eq_table(lo), eq_table(hi), claimed - evaluate(column, point));
        let mut opening = Opening::default();

        let blocks = column.chunks(1 << self.stride);
        let fold = blocks.clone().zip(&eq_hi).fold(Vec::new(), |sum, (it, &by)| plus(&sum, by, it));
        let mut fold = excess(fold, 0);
        match self.cheat {
            Some(LongRemainder | ReversedAfterZeta | BeyondTheSlots) => fold[0] += error / eq_lo[0],
            Some(KappaIsOne) => fold[0] += error / (eq_lo[0] - Fr::ONE),
            Some(KappaIsXi) => fold[1] += error / (eq_lo[1] - Fr::ONE),
            _ => {}
        }
        opening.fold = self.point(&fold);
        let xi = draw(&opening).xi;
        if is(&[FoldAfterXi]) {
            fold = plus(&fold, error / (eq_lo[1] - xi * eq_lo[0]), &[-xi, Fr::ONE]);
            opening.fold = self.point(&fold);
        }

        let mut g = Vec::from_iter(blocks.map(|block| at(block, xi)));
        let (mut q, _) = divide(&plus(&c, -Fr::ONE, &g), b, xi);
        let divisor = plus(&monomial(b), -xi, &[Fr::ONE]);
        if is(&[LongRemainder, ReversedAfterZeta, BeyondTheSlots]) {
            let by = (at(&fold, xi) - dot(&g, &eq_hi)) / dot(&divisor, &eq_hi);
            (g, q) = (plus(&g, by, &divisor), plus(&q, -by, &[Fr::ONE]));
        }
        if let Some(Residue(residue)) = self.cheat {
            q[0] += residue / at(&divisor, self.tau);
        }
        q = excess(q, 1);
        opening.division = [self.point(&g), self.point(&q)];
        let kappa = match self.cheat {
            Some(KappaIsOne) => Fr::ONE,
            Some(KappaIsXi) => xi,
            _ => draw(&opening).kappa,
        };

        let kernel: Vec<_> = (0..).zip(&eq_lo).map(|(j, eq)| kappa * eq - xi.pow([j])).collect();
        let mut s = excess(plus(&tail(&g, &eq_hi), Fr::ONE, &tail(&fold, &kernel)), 2);
        let mut d = excess(g[..eq_hi.len()].iter().rev().copied().collect(), 3);
        opening.identities = [self.point(&s), self.point(&d)];
        let zeta = draw(&opening).zeta;
        let inverse = zeta.inverse().unwrap_or_default();
        // By how much the identity fails, if F and g are true.
        let gap = -(kappa * error).double();
        match self.cheat {
            Some(SymmetricAfterZeta) => s[0] += gap / (zeta + inverse),
            Some(ReversedAfterZeta) => {
                d = vec![zeta.pow([eq_hi.len() as u64 - 1]) * at(&g, inverse)]
            }
            _ => {}
        }
        opening.identities = [self.point(&s), self.point(&d)];

        opening.values = [zeta, inverse].map(|x| [&g, &fold, &s].map(|f| at(f, x)));
        if is(&[RemainderAfterKappa, QuotientAfterKappa, WitnessesAfterOmega, OmegaIsNu]) {
            opening.values[0][2] += gap * inverse;
        }
        let nu = draw(&opening).nu;
        if is(&[ValuesAfterNu]) {
            let by = gap / (zeta + nu * at(&kernel, inverse));
            opening.values[0][1] -= by * nu;
            opening.values[0][2] += by;
        }

        let witness = |fs: &[&Vec<Fr>], x| {
            divide(&fs.iter().rfold(Vec::new(), |sum, f| plus(f, nu, &sum)), 1, x).0
        };
        let mut w = [witness(&[&g, &fold, &s, &d], zeta), witness(&[&g, &fold, &s], inverse)];
        // What the false S(ζ) leaves in the opening at ζ.
        let left = -nu.square() * gap * inverse;
        if is(&[QuotientAfterKappa]) {
            w[0] = plus(&w[0], -left / at(&divisor, zeta), &divide(&divisor, 1, zeta).0);
        }
        opening.witnesses = w.each_ref().map(|w| self.point(w));
        let omega = if is(&[OmegaIsNu]) { nu } else { draw(&opening).omega };
        match self.cheat {
            Some(QuotientAfterKappa) => q[0] += omega * left / at(&divisor, zeta),
            Some(RemainderAfterKappa) => g[0] -= omega * left / (omega + omega.square() - Fr::ONE),
            Some(WitnessesAfterOmega | OmegaIsNu) => {
                w[0][0] -= left / (zeta - inverse);
                w[1][0] += left / (omega * (zeta - inverse));
            }
            _ => {}
        }
        opening.division = [self.point(&g), self.point(&q)];
        opening.witnesses = w.each_ref().map(|w| self.point(w));
        (opening, Challenges { xi, kappa, zeta, nu, omega })
    }
}

fn eq_table(point: &[Fr]) -> Vec<Fr> {
    let corner = |row: usize| (0..point.len()).map(move |bit| Fr::from(row >> bit & 1 == 1));
    (0..1 << point.len()).map(|row| eq(point, &corner(row).collect::<Vec<_>>())).collect()
}

fn dot(a: &[Fr], b: &[Fr]) -> Fr {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}

fn monomial(degree: usize) -> Vec<Fr> {
    [vec![Fr::ZERO; degree], vec![Fr::ONE]].concat()
}

/// `f + by·g`.
fn plus(f: &[Fr], by: Fr, g: &[Fr]) -> Vec<Fr> {
    let term = |f: &[Fr], k: usize| f.get(k).copied().unwrap_or_default();
    (0..f.len().max(g.len())).map(|k| term(f, k) + by * term(g, k)).collect()
}

/// The quotient and the remainder by `X^degree − root`.
fn divide(f: &[Fr], degree: usize, root: Fr) -> (Vec<Fr>, Vec<Fr>) {
    let (mut quotient, mut rest) = (vec![Fr::ZERO; f.len()], f.to_vec());
    for k in (0..f.len() - degree).rev() {
        quotient[k] = rest.pop().expect("a term is left");
        rest[k] += root * quotient[k];
    }
    (quotient, rest)
}

/// The `S` for `R(X) = f(X)·kernel(1/X)`.
fn tail(f: &[Fr], kernel: &[Fr]) -> Vec<Fr> {
    let mut s = vec![Fr::ZERO; f.len().max(kernel.len())];
    for (i, x) in f.iter().enumerate() {
        for (j, y) in kernel.iter().enumerate().filter(|&(j, _)| j != i) {
            s[i.abs_diff(j) - 1] += x * y;
        }
    }
    s
}
