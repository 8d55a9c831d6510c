//! Range checks by lookups: `x = l₀ + l₁·B + l₂·B² + l₃·B³ + rest·B⁴`, and a row more for `rest`.
//!
//! The table holds `(w, l)` for every `l < 2^w`, for just the widths `w` that some limb has.

use std::collections::HashSet;

use ark_bn254::Fr;
use ark_ff::PrimeField;

use super::{LIMBS, joined, limbs};
use crate::{Builder, CustomGate, Requirement, Table, Variable, Width};

/// The gate and its table, in one builder.
pub struct Range {
    gate: CustomGate,
    table: Table,
    limb_bits: u32,
    widths: HashSet<u32>,
}

impl Range {
    /// A check takes a row for every four limbs, and the table about `2^limb_bits` rows.
    ///
    /// # Panics
    /// Unless `limb_bits` is from 1 to 20.
    pub fn new(builder: &mut Builder, limb_bits: u32) -> Self {
        assert!((1..=20).contains(&limb_bits), "a limb has from 1 to 20 bits");
        let table = builder.table(2);
        // The fixed values are the limbs' widths and whether there is a rest.
        let width = Width { fixed: LIMBS + 1, cells: LIMBS + 2 };
        let gate = builder.custom_gate(width, move |fixed, cells| {
            let (x, mut limbs) = (cells[0].clone(), cells[1..].to_vec());
            limbs[LIMBS] = fixed[LIMBS].clone() * limbs[LIMBS].clone();
            let entry = |i: usize| [fixed[i].clone(), limbs[i].clone()];
            let lookups = (0..LIMBS).map(|i| Requirement::in_table("range: limb", table, entry(i)));
            lookups
                .chain([Requirement::zero("range: sum", x - joined(&limbs, limb_bits))])
                .collect()
        });
        Self { gate, table, limb_bits, widths: HashSet::new() }
    }

    /// Requires `variable < 2^bits`.
    pub fn check(&mut self, builder: &mut Builder, variable: Variable, bits: u32) {
        assert!(bits < Fr::MODULUS_BIT_SIZE, "so many bits could wrap around");
        let (value, row_bits) = (builder.value(variable), LIMBS as u32 * self.limb_bits);
        let width = |limb: u32| bits.saturating_sub(limb * self.limb_bits).min(self.limb_bits);
        let widths: Vec<_> = (0..LIMBS as u32).map(width).collect();
        for &width in widths.iter().filter(|&&width| self.widths.insert(width)) {
            (0..1u64 << width)
                .for_each(|l| builder.add_entry(self.table, &[width.into(), l.into()]));
        }
        let has_rest = bits > row_bits;
        let fixed: Vec<_> = widths.into_iter().chain([has_rest.into()]).map(Fr::from).collect();
        let mut cells = vec![variable];
        cells.extend(limbs(value, self.limb_bits).map(|limb| builder.input(limb.into())));
        let rest = has_rest.then(|| builder.input((value.into_bigint() >> row_bits).into()));
        cells.push(rest.unwrap_or(Variable::UNUSED));
        builder.enable(self.gate, &fixed, &cells);
        if let Some(rest) = rest {
            self.check(builder, rest, bits - row_bits);
        }
    }
}
