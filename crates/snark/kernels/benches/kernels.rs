//! Times each kernel beside arkworks, on one thread unless a row says otherwise.
//!
//! `cargo bench -p shardproof-kernels -- [TEXT]` runs the rows whose name contains `TEXT`. A figure
//! is the best of many runs, which is what can be repeated on a machine that others use too.

use std::{
    hint::black_box,
    time::{Duration, Instant},
};

use ark_bn254::{Fr, G1Affine, G1Projective};
use ark_ec::{AffineRepr, ScalarMul, VariableBaseMSM};
use ark_ff::{AdditiveGroup, Field, PrimeField};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shardproof_kernels::{Bases, FixedBase, Kernel, Packed, Pass, invert_all};

/// Prints the nanoseconds that `work` takes for each of its `items`.
fn row<T>(name: &str, items: usize, mut work: impl FnMut() -> T) {
    if !std::env::args().skip(1).filter(|arg| arg != "--bench").all(|text| name.contains(&text)) {
        return;
    }
    let (began, mut best, mut runs) = (Instant::now(), Duration::MAX, 0);
    while runs < 3 || began.elapsed() < Duration::from_millis(400) {
        let start = Instant::now();
        black_box(work());
        (best, runs) = (best.min(start.elapsed()), runs + 1);
    }
    println!("{name:<44} {:>10.1} ns", best.as_secs_f64() * 1e9 / items as f64);
}

fn draw(count: usize, mut scalar: impl FnMut(&mut ChaCha8Rng) -> Fr) -> Vec<Fr> {
    let mut rng = ChaCha8Rng::seed_from_u64(count as u64);
    (0..count).map(|_| scalar(&mut rng)).collect()
}

fn uniform(rng: &mut ChaCha8Rng) -> Fr {
    Fr::from_le_bytes_mod_order(&rng.random::<[u8; 32]>())
}

struct FieldRows<'a>(Kernel, &'a [Fr]);

/// Times a loop over `P`, entering the kernel's instructions inside the closure that is timed.
macro_rules! timed_pass {
    ($kernel:expr, $name:expr, $values:ident, $out:ident, $body:block) => {{
        struct Timed<'a>(&'a [Fr], &'a mut [Fr]);
        impl Pass for Timed<'_> {
            type Output = ();

            #[inline(always)]
            fn run<P: Packed>(self) {
                let Self($values, $out) = self;
                $body
            }
        }
        let name = format!("field {} {}", $name, $kernel);
        row(&name, $values.len(), || $kernel.run(Timed($values, &mut $out)));
    }};
}

impl FieldRows<'_> {
    fn run(self) {
        let Self(kernel, values) = self;
        let mut out = values.to_vec();
        timed_pass!(kernel, "inner product", values, out, {
            let mut total = P::zero();
            for (a, b) in values.chunks(P::LANES).zip(out.chunks(P::LANES)) {
                total += P::load(a) * P::load(b);
            }
            black_box(total);
        });
        timed_pass!(kernel, "fold, a value read", values, out, {
            let r = P::splat(values[0]);
            for (pairs, out) in values.chunks(2 * P::LANES).zip(out.chunks_mut(P::LANES)) {
                let [low, high] = P::load_interleaved(pairs);
                P::fold(low, high, r).store(out);
            }
        });
        timed_pass!(kernel, "8 products and 8 sums", values, out, {
            for (values, out) in values.chunks(P::LANES).zip(out.chunks_mut(P::LANES)) {
                let (a, b) = (P::load(values), P::load(out));
                let (a, b) = (a * b + a, a * a - b);
                let (a, b) = (a * b + a, a * a - b);
                let (a, b) = (a * b + a, a * a - b);
                (a * b + a - b * b).store(out);
            }
        });
        timed_pass!(kernel, "inverse, 1024 at once", values, out, {
            for (values, out) in values.chunks(1024).zip(out.chunks_mut(1024)) {
                let mut packed = Vec::with_capacity(1024);
                for values in values.chunks(P::LANES) {
                    packed.push(P::load(values));
                }
                assert!(invert_all(&mut packed));
                for (inverse, out) in packed.iter().zip(out.chunks_mut(P::LANES)) {
                    inverse.store(out);
                }
            }
        });
        timed_pass!(kernel, "inverse, one register", values, out, {
            for (values, out) in values.chunks(P::LANES).zip(out.chunks_mut(P::LANES)) {
                let mut packed = [P::load(values)];
                assert!(invert_all(&mut packed));
                packed[0].store(out);
            }
        });
    }
}

fn field() {
    let (values, others) = (draw(1 << 13, uniform), draw(1 << 14, uniform));
    row("field inner product arkworks", values.len(), || {
        values.iter().zip(&others).map(|(a, b)| a * b).sum::<Fr>()
    });
    row("field inverse, one arkworks", values.len(), || {
        values.iter().filter_map(Fr::inverse).sum::<Fr>()
    });
    for kernel in Kernel::available() {
        FieldRows(kernel, &values).run();
    }
}

fn msm(name: &str, points: &[G1Affine], scalars: &[Fr]) {
    for kernel in Kernel::available() {
        let bases = Bases::new(&points[..scalars.len()]).on(kernel);
        row(&format!("msm {name} {kernel}"), scalars.len(), || bases.msm(scalars));
    }
    let arkworks = || G1Projective::msm_unchecked(points, scalars);
    row(&format!("msm {name} arkworks"), scalars.len(), arkworks);
}

const CHUNK: usize = 1 << 17;

fn msm_inputs(points: &[G1Affine]) {
    let bit = |rng: &mut ChaCha8Rng| Fr::from(rng.random::<bool>());
    let mixed = |rng: &mut ChaCha8Rng| match rng.random_range(0..100) {
        0 => uniform(rng),
        1..20 => Fr::from(rng.random_range(-1000..0)),
        _ => bit(rng),
    };
    msm("input: zeros", points, &vec![Fr::ZERO; CHUNK]);
    msm("input: bits", points, &draw(CHUNK, bit));
    msm("input: 64 bits", points, &draw(CHUNK, |rng| Fr::from(rng.random::<u64>())));
    msm("input: bits, negatives, 1% full", points, &draw(CHUNK, mixed));
    let equal = vec![draw(1, uniform)[0]; CHUNK];
    msm("input: equal scalars", points, &equal);
    msm("input: equal points", &vec![points[0]; CHUNK], &draw(CHUNK, uniform));
    msm("input: equal both", &vec![points[0]; CHUNK], &equal);
}

fn lists(points: &[G1Affine]) {
    let scalars = draw(CHUNK, uniform);
    for kernel in Kernel::available() {
        let bases = Bases::new(&points[..CHUNK]).on(kernel);
        let bytes = bases.to_bytes();
        let table = FixedBase::new(kernel, points[0], 1 << 25);
        row(&format!("pairwise sums {kernel}"), CHUNK / 2, || bases.pairwise_sums());
        row(&format!("decode {kernel}"), CHUNK, || Bases::from_bytes(kernel, &bytes));
        row(&format!("encode {kernel}"), CHUNK, || bases.to_bytes());
        row(&format!("fixed base {kernel}"), CHUNK, || table.multiples(&scalars));
    }
    row("fixed base arkworks", CHUNK, || points[0].into_group().batch_mul(&scalars));
}

fn on_threads(threads: usize, work: impl FnOnce() + Send) {
    rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap().install(work);
}

fn main() {
    let scalars = draw(1 << 20, uniform);
    let table = FixedBase::new(Kernel::current(), G1Affine::generator(), scalars.len());
    let points = table.multiples(&scalars).to_affine();
    on_threads(1, || {
        field();
        for log_len in [0, 2, 4, 6, 8, 10, 12, 13, 14, 15, 16, 17, 20] {
            msm(&format!("size 2^{log_len:02}"), &points, &scalars[..1 << log_len]);
        }
        msm_inputs(&points);
        lists(&points);
    });
    let bases = Bases::new(&points[..CHUNK]);
    for threads in [2, 4, 8, 16, 32] {
        let name = format!("msm on {threads} threads {}", Kernel::current());
        on_threads(threads, || row(&name, CHUNK, || bases.msm(&scalars[..CHUNK])));
    }
}
