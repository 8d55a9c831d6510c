//! Field arithmetic that a calculator imports from us, in place of circom's with 32-bit limbs.
//!
//! Each function takes the addresses of two operands and of the result, which have 32 bytes each.

use ark_bn254::Fr;
use ark_ff::{BigInt, Field, PrimeField};
use wasmtime::{Caller, Linker, Result, Trap};

use crate::instance::{Host, charge};

pub(crate) const MODULE: &str = "field";

type Number = BigInt<4>;

/// In the order in which they are imported.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Operation {
    /// Montgomery's product.
    Multiply,
    Add,
    Subtract,
    /// The first operand, out of Montgomery's form.
    Reduce,
    /// The first operand's inverse, or zero. Neither is in Montgomery's form.
    Invert,
}

impl Operation {
    pub const ALL: [Self; 5] =
        [Self::Multiply, Self::Add, Self::Subtract, Self::Reduce, Self::Invert];

    pub fn name(self) -> String {
        format!("{self:?}")
    }

    /// About as many instructions as take the same time.
    fn fuel(self) -> u64 {
        if let Self::Invert = self { 30_000 } else { 200 }
    }

    fn apply(self, x: Number, y: Number) -> Number {
        let (a, b) = (Fr::new_unchecked(x), Fr::new_unchecked(y));
        match self {
            Self::Multiply => (a * b).0,
            Self::Add => (a + b).0,
            Self::Subtract => (a - b).0,
            Self::Reduce => a.into_bigint(),
            Self::Invert => {
                Fr::from_bigint(x).and_then(|it| it.inverse()).unwrap_or_default().into_bigint()
            }
        }
    }
}

pub(crate) fn link(linker: &mut Linker<Host>) -> Result<()> {
    for operation in Operation::ALL {
        let call = move |mut caller: Caller<Host>, x: u32, y: u32, result: u32| {
            charge(&mut caller, operation.fuel())?;
            let memory = caller.data().memory.ok_or(Trap::MemoryOutOfBounds)?.data_mut(&mut caller);
            let read = |limbs: &mut [[u8; 8]; 4]| BigInt(limbs.map(u64::from_le_bytes));
            let number = operation.apply(read(limbs(memory, x)?), read(limbs(memory, y)?));
            *limbs(memory, result)? = number.0.map(u64::to_le_bytes);
            Ok(())
        };
        linker.func_wrap(MODULE, &operation.name(), call)?;
    }
    Ok(())
}

fn limbs(memory: &mut [u8], address: u32) -> Result<&mut [[u8; 8]; 4], Trap> {
    let rest = memory.get_mut(address as usize..).unwrap_or_default();
    rest.as_chunks_mut().0.first_chunk_mut().ok_or(Trap::MemoryOutOfBounds)
}
