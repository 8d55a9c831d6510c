//! Circuits written with halo2-base and halo2-ecc.

use halo2_axiom::arithmetic::Field;
use halo2_axiom::halo2curves::bn256::Fr;
use halo2_axiom::halo2curves::secp256k1::{Fp, Fq, Secp256k1Affine};
use halo2_base::gates::circuit::builder::BaseCircuitBuilder;
use halo2_base::gates::{GateInstructions, RangeChip, RangeInstructions};
use halo2_base::poseidon::hasher::{PoseidonHasher, spec::OptimizedPoseidonSpec};
use halo2_base::utils::{biguint_to_fe, fe_to_biguint, modulus};
use halo2_base::{AssignedValue, Context};
use halo2_ecc::ecc::{EccChip, ecdsa::ecdsa_verify_no_pubkey_check};
use halo2_ecc::secp256k1::{FpChip, FqChip};

/// A circuit with one assignment, and its instances.
pub type Assigned<C> = (C, Vec<Vec<Fr>>);

/// `write` returns the public values. The columns are as many as `2^k` rows need.
fn build(
    k: u32,
    lookup_bits: usize,
    write: impl FnOnce(&mut Context<Fr>, &RangeChip<Fr>) -> Vec<AssignedValue<Fr>>,
) -> Assigned<BaseCircuitBuilder<Fr>> {
    let mut builder = BaseCircuitBuilder::new(false).use_k(k as usize).use_instance_columns(1);
    builder.set_lookup_bits(lookup_bits);
    let range = builder.range_chip();
    let public = write(builder.main(0), &range);
    let instances = vec![public.iter().map(|cell| *cell.value()).collect()];
    builder.assigned_instances[0] = public;
    if builder.statistics().total_lookup_advice_per_phase[0] == 0 {
        builder.config_params.lookup_bits = None;
    }
    builder.calculate_params(Some(20));
    (builder, instances)
}

/// Checks that so many numbers have 64 bits, and one that it has a single limb. Their sum is public.
pub fn range_checks(
    k: u32,
    lookup_bits: usize,
    count: u64,
    seed: u64,
) -> Assigned<BaseCircuitBuilder<Fr>> {
    build(k, lookup_bits, |ctx, range| {
        let number = |i: u64| Fr::from((seed + i).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let numbers = ctx.assign_witnesses((0..count).map(number));
        numbers.iter().for_each(|&number| range.range_check(ctx, number, 64));
        let limb = ctx.load_witness(Fr::from(seed % 2));
        range.range_check(ctx, limb, lookup_bits);
        vec![range.gate().sum(ctx, numbers)]
    })
}

/// A chain of hashes of two elements, whose ends are public.
pub fn poseidon(k: u32, count: u64, seed: u64) -> Assigned<BaseCircuitBuilder<Fr>> {
    build(k, 1, |ctx, range| {
        let mut hasher = PoseidonHasher::<Fr, 3, 2>::new(OptimizedPoseidonSpec::new::<8, 57, 0>());
        hasher.initialize_consts(ctx, range.gate());
        let first = ctx.load_witness(Fr::from(seed));
        let last = (0..count).fold(first, |hash, i| {
            let sibling = ctx.load_witness(Fr::from(i));
            hasher.hash_fix_len_array(ctx, range.gate(), &[hash, sibling])
        });
        vec![first, last]
    })
}

/// Verifies one secp256k1 signature. The limbs of the message's hash are public.
pub fn ecdsa(k: u32, lookup_bits: usize, seed: u64) -> Assigned<BaseCircuitBuilder<Fr>> {
    let [secret, nonce, message] = [2, 3, 5].map(|i| Fq::from(seed + i).invert().unwrap());
    let [key, point] =
        [secret, nonce].map(|by| Secp256k1Affine::from(Secp256k1Affine::generator() * by));
    let r: Fq = biguint_to_fe(&(fe_to_biguint(&point.x) % modulus::<Fq>()));
    let s = nonce.invert().unwrap() * (message + r * secret);
    build(k, lookup_bits, |ctx, range| {
        use halo2_ecc::fields::FieldChip;
        let (base, scalars) = (FpChip::<Fr>::new(range, 88, 3), FqChip::<Fr>::new(range, 88, 3));
        let [message, r, s] = [message, r, s].map(|value| scalars.load_private(ctx, value));
        let (curve, public) = (EccChip::new(&base), message.limbs().to_vec());
        let key = curve.load_private::<Secp256k1Affine>(ctx, (key.x, key.y));
        let is_valid = ecdsa_verify_no_pubkey_check::<Fr, Fp, Fq, Secp256k1Affine>(
            &curve, ctx, key, r, s, message, 4, 4,
        );
        range.gate().assert_is_const(ctx, &is_valid, &Fr::ONE);
        public
    })
}
