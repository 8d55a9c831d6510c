//! One element in four 64-bit words, multiplied with MULX, ADCX and ADOX.
//!
//! Those keep two chains of carries going at once, which no compiler does by itself. Everything but
//! the product is the portable kernel's. **Why it never runs elsewhere:** [`Adx`] is private to this
//! file, and the one place that hands it to generic code is [`Detected::run`].
#![allow(unsafe_code)]

use std::arch::asm;

use super::portable::{Multiplier, Scalar};
use super::{Field, Words};
use crate::Pass;

/// Proof that this processor has BMI2 and ADX.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Detected(());

impl Detected {
    pub(crate) fn new() -> Option<Self> {
        (is_x86_feature_detected!("bmi2") && is_x86_feature_detected!("adx")).then_some(Self(()))
    }

    pub(crate) fn run<F: Field, T: Pass<F>>(self, pass: T) -> T::Output {
        Adx::out_of_line(
            #[inline(always)]
            || pass.run::<Scalar<F, Adx>>(),
        )
    }
}

#[derive(Clone, Copy)]
struct Adx;

#[target_feature(enable = "bmi2,adx")]
#[inline]
fn call<T>(body: impl FnOnce() -> T) -> T {
    body()
}

impl Multiplier for Adx {
    /// The same integers as the portable product, at every step.
    #[inline(always)]
    fn product<F: Field>(a: Words, b: Words) -> Words {
        let (mut t, mut top) = ([0; 4], 0);
        for i in 0..4 {
            (t[i], top) = a[i].carrying_mul(b[0], top);
        }
        t = Self::shift_out::<F>(t, top);
        for word in [b[1], b[2], b[3]] {
            (t, top) = Self::add_multiple(t, a, word);
            t = Self::shift_out::<F>(t, top);
        }
        t
    }

    #[inline(never)]
    fn out_of_line<T>(body: impl FnOnce() -> T) -> T {
        // SAFETY: the features were detected (see the top of this file).
        unsafe { call(body) }
    }
}

impl Adx {
    /// `t + a·word`, as four words and a fifth.
    #[inline(always)]
    fn add_multiple(mut t: Words, a: Words, word: u64) -> (Words, u64) {
        let top;
        // SAFETY: the instructions were detected, and touch only the registers that are declared.
        unsafe {
            asm!(
                "xor {low:e}, {low:e}",
                "mulx {top}, {low}, {a0}", "adox {t0}, {low}", "adcx {t1}, {top}",
                "mulx {top}, {low}, {a1}", "adox {t1}, {low}", "adcx {t2}, {top}",
                "mulx {top}, {low}, {a2}", "adox {t2}, {low}", "adcx {t3}, {top}",
                "mulx {top}, {low}, {a3}", "adox {t3}, {low}",
                "mov {low:e}, 0", "adcx {top}, {low}", "adox {top}, {low}",
                t0 = inout(reg) t[0], t1 = inout(reg) t[1], t2 = inout(reg) t[2], t3 = inout(reg) t[3],
                a0 = in(reg) a[0], a1 = in(reg) a[1], a2 = in(reg) a[2], a3 = in(reg) a[3],
                in("rdx") word, top = out(reg) top, low = out(reg) _,
                options(pure, nomem, nostack),
            );
        }
        (t, top)
    }

    /// `(t + top·2^256 + m·p) / 2^64`, for the `m` that makes it exact.
    #[inline(always)]
    fn shift_out<F: Field>(mut t: Words, top: u64) -> Words {
        let (m, p) = (t[0].wrapping_mul(F::MINUS_INVERSE), const { &F::P });
        // SAFETY: as above, and it reads the 32 bytes of `p`.
        unsafe {
            asm!(
                // The lowest word becomes zero, with a carry unless it was zero already.
                "xor {low:e}, {low:e}", "not {low}", "adcx {t0}, {low}",
                "mulx {t0}, {low}, [{p}]", "adcx {t0}, {t1}",
                "mulx {t1}, {low}, [{p} + 8]", "adox {t0}, {low}", "adcx {t1}, {t2}",
                "mulx {t2}, {low}, [{p} + 16]", "adox {t1}, {low}", "adcx {t2}, {t3}",
                "mulx {t3}, {low}, [{p} + 24]", "adox {t2}, {low}", "adcx {t3}, {top}",
                "mov {low:e}, 0", "adox {t3}, {low}",
                t0 = inout(reg) t[0], t1 = inout(reg) t[1], t2 = inout(reg) t[2], t3 = inout(reg) t[3],
                top = in(reg) top, in("rdx") m, p = in(reg) p, low = out(reg) _,
                options(pure, readonly, nostack),
            );
        }
        t
    }
}
