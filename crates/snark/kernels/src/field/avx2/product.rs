//! Montgomery's product on the floating-point multiplier.
//!
//! A core has to overlap many short chains of these operations, and the compiler's order took a
//! quarter longer than one that was searched for. So `examples/schedule` writes the assembly in
//! `scheduled/`. The arithmetic is there, with its bounds. Here are its constants, and the calls.
#![allow(improper_ctypes_definitions, reason = "only the assembly here is on the other side")]

use std::arch::{naked_asm, x86_64::__m256i};

use super::constants::{flattest_inverse_power, half_of, modulus, signed_digit};
use super::doubles::{
    Constant, Doubles, RADIX, constant, each, from_integers, fused, nearest, splat, sub,
    with_features,
};
use super::limbs::{self, Limbs};
use crate::field::{Field, MAX_PRODUCTS, vector::detected};

/// The routines read it by position.
#[repr(C)]
struct Table {
    /// Where a total may start, that over the radix, and that less three times the radix.
    starts: [[Constant; 3]; 2],
    one_over_radix: Constant,
    minus_inverse: Constant,
    p: [Constant; 5],
    /// `2^−153`, `2^−102` and `2^−51`.
    powers: [[Constant; 5]; 3],
    one: [Constant; 5],
}

impl Table {
    /// It does not compile for a field in which reduction may add over `3.9u²` to one column, or
    /// `minus_inverse` exceeds `0.9u`.
    const fn of<F: Field>() -> Self {
        let powers = each!(k in [0, 1, 2] => flattest_inverse_power(F::P, 51 * (3 - k)));
        let (p, one, mut i) = (modulus(F::P), half_of(F::R, F::P), 0);
        while i < 5 {
            let of_powers = powers[0][i].abs() + 2.0 * (powers[1][i].abs() + powers[2][i].abs());
            let of_p = p[i].abs() + if i > 0 { p[i - 1].abs() } else { 0.0 };
            assert!(of_powers + of_p <= 3.9 * RADIX / 2.0);
            i += 1;
        }
        let minus_inverse = signed_digit(F::MINUS_INVERSE as i64) as f64;
        assert!(minus_inverse.abs() <= 0.9 * RADIX / 2.0);
        Self {
            starts: each!(k in [0, 1] => {
                let start = [3.0, 3.0 + 1.0 / 64.0][k] * RADIX * RADIX;
                [constant(start), constant(start / RADIX), constant(start - 3.0 * RADIX)]
            }),
            one_over_radix: constant(1.0 / RADIX),
            minus_inverse: constant(minus_inverse),
            p: each!(limb i => constant(p[i])),
            powers: each!(k in [0, 1, 2] => each!(limb i => constant(powers[k][i]))),
            one: each!(limb i => constant(one[i])),
        }
    }
}

const fn table<F: Field>() -> &'static Table {
    const { &Table::of::<F>() }
}

/// The calling convention returns it through a pointer, which comes before the arguments. So a
/// routine writes its result where the compiler wants it, and nothing is copied.
#[repr(C)]
struct Returned<const N: usize>([Doubles; N]);

/// The body of a function whose arguments are in the registers that a routine expects: the result,
/// two operands and the table. It sets aside 48 aligned vectors of the stack for spills.
macro_rules! scheduled {
    ($file:literal) => {
        naked_asm!(
            "sub rsp, 49 * 32",
            "lea rax, [rsp + 128 + 31]",
            "and rax, -32",
            "sub rdi, -128",
            "sub rsi, -128",
            "sub rdx, -128",
            "sub rcx, -128",
            include_str!($file),
            "lea rax, [rdi - 128]",
            "add rsp, 49 * 32",
            "vzeroupper",
            "ret",
        )
    };
}

// SAFETY, for each of these: its file has no jumps, and the test in `examples/schedule` checks every
// address in it. It is unsafe to call only because it needs AVX2 and FMA.

#[unsafe(naked)]
unsafe extern "sysv64" fn product(a: &Limbs, b: &Limbs, table: &Table) -> Returned<5> {
    scheduled!("scheduled/product.s")
}

/// The test also checks that the product may overwrite its first operand.
#[unsafe(naked)]
unsafe extern "sysv64" fn product_in_place(a: &mut Limbs, b: &Limbs, table: &Table) {
    naked_asm!("mov rcx, rdx", "mov rdx, rsi", "mov rsi, rdi", "jmp {}", sym product)
}

#[unsafe(naked)]
unsafe extern "sysv64" fn add_product(to: &mut [Doubles; 10], a: &Limbs, b: &Limbs, table: &Table) {
    scheduled!("scheduled/add_product.s")
}

#[unsafe(naked)]
unsafe extern "sysv64" fn reduce(columns: &[Doubles; 10], _: &(), table: &Table) -> Returned<5> {
    scheduled!("scheduled/reduce_columns.s")
}

#[unsafe(naked)]
unsafe extern "sysv64" fn multiples(factors: &[Doubles; 2], _: &(), table: &Table) -> Returned<6> {
    scheduled!("scheduled/small_multiples.s")
}

with_features! {
    pub fn mul<F: Field>(a: &Limbs, b: &Limbs) -> Limbs {
        detected!(product, a, b, table::<F>()).0
    }

    pub fn scale<F: Field>(a: &mut Limbs, b: &Limbs) {
        detected!(product_in_place, a, b, table::<F>())
    }

    /// `Σ ±a·b`. Five terms end at most `(5 · 0.387 + 0.502) p < 3p`.
    pub fn sum<'a, F: Field>(
        terms: impl ExactSizeIterator<Item = (&'a Limbs, &'a Limbs, bool)>,
    ) -> Limbs {
        assert!(terms.len() <= MAX_PRODUCTS);
        let mut columns = [splat(0.0); 10];
        for (a, b, negated) in terms {
            let a = if negated { &each!(limb i => sub(splat(0.0), a[i])) } else { a };
            detected!(add_product, &mut columns, a, b, table::<F>());
        }
        limbs::tighten::<F>(detected!(reduce, &columns, &(), table::<F>()).0)
    }

    /// The elements `v`, for `|v| < 2^32`. The top limbs give the nearest multiple of `p` to within
    /// `2^−16`, so at most `0.501p` is left, and its sixth column fits into the fifth exactly.
    pub fn of_integers<F: Field>(values: [__m256i; 2]) -> Limbs {
        let v = from_integers(values);
        let q = nearest(v, const { -half_of(F::R, F::P)[4] / modulus(F::P)[4] });
        let [a, b, c, d, top, beyond] = detected!(multiples, &[v, q], &(), table::<F>()).0;
        limbs::carry([a, b, c, d, fused(beyond, splat(RADIX), top)])
    }
}
