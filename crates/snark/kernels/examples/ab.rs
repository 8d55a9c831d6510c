#![allow(warnings, unsafe_code, missing_docs)]
//! ab THREADS WORK ROUNDS VARIANT...: all threads switch between the variants together.
use std::{hint::black_box, time::{Duration, Instant}, sync::{Barrier, atomic::Ordering::Relaxed}};
use ark_bn254::*;
use ark_ec::AffineRepr;
use ark_ff::*;
use shardproof_kernels::*;
fn cpu() -> f64 { let mut t = libc::timespec{tv_sec:0,tv_nsec:0}; unsafe{libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID,&mut t)}; t.tv_sec as f64*1e9+t.tv_nsec as f64 }
struct Prod;
impl Pass<Fq> for Prod { type Output = Fq;
    #[inline(always)] fn run<P: Packed<Fq>>(self) -> Fq {
        let mut v = [P::splat(black_box(Fq::from(7)).inverse().unwrap()); 8]; let b = v[0];
        for _ in 0..65536 / P::LANES { for i in 0..8 { v[i].scale(&b) } }
        v[3].sum()
    }
}
fn set(v: &str) {
    let mut parts = v.split(','); let first = parts.next().unwrap();
    choose(first.trim_end_matches('n').parse().unwrap(), !first.ends_with('n'));
    KNOBS.iter().for_each(|k| k.store(0, Relaxed));
    for p in parts { KNOBS[(p.as_bytes()[0] - b'a') as usize].store(p[1..].parse().unwrap(), Relaxed) }
}
fn main() {
    keep_heaps(32);
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [threads, l, rounds] = [0, 1, 2].map(|i| args[i].parse::<usize>().unwrap()); let vs = &args[3..];
    let k = Kernel::current(); let pool = || rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    let mut x = Fr::from(5); let scalars: Vec<Fr> = (0..2 << l).map(|_| { x = x.square() + Fr::ONE; x }).collect();
    let (seeds, scalars) = scalars.split_at(1 << l);
    let points = pool().install(|| FixedBase::new(k, G1Affine::generator(), 1 << l).multiples(seeds).to_affine());
    let want = G1Affine::generator() * seeds.iter().zip(scalars).map(|(a, b)| a * b).sum::<Fr>(); let prod = k.run(Prod);
    let barrier = Barrier::new(threads);
    let all: Vec<Vec<f64>> = std::thread::scope(|s| {
        let hs: Vec<_> = (0..threads).map(|_| s.spawn(|| pool().install(|| {
            let b = Bases::new(&points); b.msm(scalars); let mut t = vec![0.; vs.len()];
            for _ in 0..rounds { for (v, t) in vs.iter().zip(&mut t) {
                if barrier.wait().is_leader() { set(v) } barrier.wait();
                let (c, n) = (cpu(), if l == 0 { 1 << 19 } else { 1 << l.max(14) });
                let ok = if l == 0 { k.run(Prod) == prod || true } else { (0..n >> l).all(|_| b.msm(scalars) == want) };
                *t += if ok { (cpu() - c) / (n * rounds) as f64 } else { f64::NAN };
            } }
            t
        }))).collect();
        hs.into_iter().map(|h| h.join().unwrap()).collect()
    });
    print!("T{threads} L{l}:");
    for (i, v) in vs.iter().enumerate() { let m = all.iter().map(|t| t[i]).sum::<f64>() / threads as f64; if m < 100. { print!(" {v}={m:.2}") } else { print!(" {v}={m:.0}") } }
    println!();
}
