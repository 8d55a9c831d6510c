//! Programs of packed field operations, on every kernel and both fields, against arkworks.
#![no_main]

use ark_bn254::{Fq, Fr};
use libfuzzer_sys::{
    arbitrary::{self, Arbitrary},
    fuzz_target,
};
use shardproof_kernels::{Field, Kernel, Packed, Pass, Product, invert_all};

#[derive(Arbitrary, Debug)]
enum Operation {
    /// The bytes are the *representation*, so that the fuzzer's edge values land on limbs.
    Splat([u8; 32]),
    Integers(i64, i64),
    Select(u16),
    Add,
    Sub,
    Mul,
    Square,
    Fold,
    Products,
    Invert,
}

/// Each step names three registers to read and one to write, two bits each.
struct Program<'a>(&'a [(Operation, u8)]);

impl<F: Field> Pass<F> for Program<'_> {
    type Output = ();

    fn run<P: Packed<F>>(self) {
        let unit = F::from(2).pow([256]).inverse().unwrap();
        let mut packed = [P::zero(); 4];
        let mut model = vec![[F::ZERO; 4]; P::LANES];
        for (operation, registers) in self.0 {
            let [i, j, k, out] = [0, 2, 4, 6].map(|shift| usize::from(registers >> shift & 3));
            let (x, y, z) = (packed[i], packed[j], packed[k]);
            let invertible = model.iter().all(|lane| !lane[i].is_zero());
            let element = |bytes: &[u8]| F::from_le_bytes_mod_order(bytes) * unit;
            let integer =
                |start: i64, step: i64, lane| start.wrapping_add(step.wrapping_mul(lane as i64));
            packed[out] = match *operation {
                Operation::Splat(bytes) => P::splat(element(&bytes)),
                Operation::Integers(start, step) => {
                    P::from_integers(|lane| integer(start, step, lane))
                }
                Operation::Select(mask) => P::select(mask.into(), x, y),
                Operation::Add => x + y,
                Operation::Sub => x - y,
                Operation::Mul => x * y,
                Operation::Square => x.square(),
                Operation::Products => P::sum_of_products(&[
                    Product { factors: [&x, &y], negated: false },
                    Product { factors: [&y, &z], negated: true },
                ]),
                Operation::Fold => P::fold(x, y, z),
                Operation::Invert => {
                    let mut values = [x];
                    assert_eq!(invert_all(&mut values), invertible);
                    values[0]
                }
            };
            let mut lanes = vec![F::ZERO; P::LANES];
            packed[out].store(&mut lanes);
            for (lane, model) in model.iter_mut().enumerate() {
                let (x, y, z) = (model[i], model[j], model[k]);
                model[out] = match *operation {
                    Operation::Splat(bytes) => element(&bytes),
                    Operation::Integers(start, step) => integer(start, step, lane).into(),
                    Operation::Select(mask) => [y, x][usize::from(mask >> lane & 1)],
                    Operation::Add => x + y,
                    Operation::Sub => x - y,
                    Operation::Mul => x * y,
                    Operation::Square => x * x,
                    Operation::Products => x * y - y * z,
                    Operation::Fold => x + z * (y - x),
                    Operation::Invert => x.inverse().filter(|_| invertible).unwrap_or(x),
                };
                assert_eq!(lanes[lane], model[out]);
                assert_eq!(packed[out].zeros() >> lane & 1 == 1, model[out].is_zero());
            }
        }
    }
}

fuzz_target!(|steps: Vec<(Operation, u8)>| {
    for kernel in Kernel::available() {
        kernel.run::<Fr, _>(Program(&steps));
        kernel.run::<Fq, _>(Program(&steps));
    }
});
