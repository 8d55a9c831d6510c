//! Choosing the instructions at run time, so that one ordinary build serves a mixed fleet.

use std::{fmt, sync::LazyLock};

use ark_bn254::Fr;

use crate::field::{Field, Packed, portable::Portable};
#[cfg(target_arch = "x86_64")]
use crate::field::{avx2, ifma};

/// A loop written once over [`Packed`], and compiled once for each kernel.
///
/// Mark `run`, and the generic functions it calls, `#[inline(always)]`: only code that is inlined
/// into [`Kernel::run`] may use the kernel's instructions. Code that is not (a rayon closure, say)
/// is still correct but pays a call for each operation, so split the work among threads first and
/// run a pass on each piece.
///
/// ```
/// use ark_bn254::Fr;
/// use shardproof_kernels::{Kernel, Packed, Pass};
///
/// struct InnerProduct<'a>(&'a [Fr], &'a [Fr]);
///
/// impl Pass for InnerProduct<'_> {
///     type Output = Fr;
///
///     #[inline(always)]
///     fn run<P: Packed>(self) -> Fr {
///         let mut total = P::zero();
///         for (a, b) in self.0.chunks(P::LANES).zip(self.1.chunks(P::LANES)) {
///             total += P::load(a) * P::load(b);
///         }
///         total.sum()
///     }
/// }
///
/// let values = [1, 2, 3].map(Fr::from);
/// assert_eq!(Kernel::current().run(InnerProduct(&values, &values)), Fr::from(14));
/// ```
pub trait Pass<F: Field = Fr> {
    /// What the work gives.
    type Output;

    /// Does the work on vectors of type `P`.
    fn run<P: Packed<F>>(self) -> Self::Output;
}

/// An implementation of the arithmetic that this processor can run. All give the same results.
#[derive(Clone, Copy, Debug)]
pub struct Kernel(Instructions);

#[derive(Clone, Copy, Debug)]
enum Instructions {
    Portable,
    #[cfg(target_arch = "x86_64")]
    Avx2(avx2::Detected),
    #[cfg(target_arch = "x86_64")]
    Ifma(ifma::Detected),
}

impl Kernel {
    /// It has one lane, so it is the quickest for work that cannot fill a vector.
    pub const PORTABLE: Self = Self(Instructions::Portable);

    /// The fastest kernel, unless `SHARDPROOF_KERNEL` [names](Self::named) another that is available.
    pub fn current() -> Self {
        static CURRENT: LazyLock<Kernel> = LazyLock::new(|| {
            // The variable shows on one machine what another processor would do. It gains no time,
            // so it is unset by default: in an MSM each kernel takes about half the time of the
            // next one (docs/kernels.md). Set it to measure or test a slower kernel. See
            // journal/field-kernels.md and journal/avx2-kernel.md.
            let wanted = std::env::var("SHARDPROOF_KERNEL").unwrap_or_default();
            Kernel::named(&wanted).unwrap_or(Kernel::available()[0])
        });
        *CURRENT
    }

    /// An available kernel by its name, or for `no-avx512` the fastest that needs no AVX-512.
    pub fn named(name: &str) -> Option<Self> {
        Self::available().into_iter().find(|kernel| match name {
            "no-avx512" => kernel.to_string() != "ifma",
            _ => kernel.to_string() == name,
        })
    }

    /// Every kernel that this processor can run, fastest first.
    pub fn available() -> Vec<Self> {
        let all = [
            #[cfg(target_arch = "x86_64")]
            ifma::Detected::new().map(Instructions::Ifma),
            #[cfg(target_arch = "x86_64")]
            avx2::Detected::new().map(Instructions::Avx2),
            Some(Instructions::Portable),
        ];
        all.into_iter().flatten().map(Self).collect()
    }

    /// Its [`Packed::LANES`].
    pub fn lanes(self) -> usize {
        struct Lanes;
        impl Pass for Lanes {
            type Output = usize;

            fn run<P: Packed>(self) -> usize {
                P::LANES
            }
        }
        self.run(Lanes)
    }

    /// Runs `pass` on the calling thread.
    pub fn run<F: Field, T: Pass<F>>(self, pass: T) -> T::Output {
        crate::checkpoint();
        match self.0 {
            Instructions::Portable => pass.run::<Portable<F>>(),
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx2(detected) => detected.run(pass),
            #[cfg(target_arch = "x86_64")]
            Instructions::Ifma(detected) => detected.run(pass),
        }
    }
}

impl fmt::Display for Kernel {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self.0 {
            Instructions::Portable => "portable",
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx2(_) => "avx2",
            #[cfg(target_arch = "x86_64")]
            Instructions::Ifma(_) => "ifma",
        })
    }
}
