#![allow(warnings, unsafe_code, missing_docs)]
use std::{hint::black_box, time::{Duration, Instant}, sync::Barrier, arch::asm};
use ark_bn254::*;
use ark_ec::AffineRepr;
use ark_ff::*;
use shardproof_kernels::{Bases, FixedBase, Kernel, Packed, Pass};

fn cpu() -> f64 { let mut t = libc::timespec{tv_sec:0,tv_nsec:0}; unsafe{libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID,&mut t)}; t.tv_sec as f64*1e9+t.tv_nsec as f64 }
fn busy<W: FnMut()>(threads: usize, ms: u64, items: usize, make: &(impl Fn() -> W + Sync)) -> f64 {
    let barrier = Barrier::new(threads);
    let pool = || rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    let mut all: Vec<f64> = std::thread::scope(|s| {
        let hs: Vec<_> = (0..threads).map(|_| s.spawn(|| pool().install(|| {
            let mut work = make(); work(); barrier.wait();
            let (t, c, mut n) = (Instant::now(), cpu(), 0);
            while t.elapsed() < Duration::from_millis(ms) { work(); n += 1; }
            (cpu() - c) / (n * items) as f64
        }))).collect();
        hs.into_iter().map(|h| h.join().unwrap()).collect()
    });
    all.sort_by(f64::total_cmp); all[threads / 2]
}
fn row<W: FnMut()>(name: &str, ms: u64, items: usize, make: impl Fn() -> W + Sync) {
    let args: Vec<_> = std::env::args().skip(1).collect();
    if !args[1..].iter().any(|a| name.starts_with(a.as_str())) { return; }
    let ms = ms * std::env::var("LONG").map_or(1, |v| v.parse().unwrap());
    print!("{name}");
    for t in args[0].split(',') { let v = busy(t.parse().unwrap(), ms, items, &make); if v < 100. { print!(" {v:.2}") } else { print!(" {v:.0}") } }
    print!("; ");
}
macro_rules! raw { ($name:literal, $rept:literal, $($line:literal),*) => {
    row($name, 150, 2000 * $rept, || || unsafe { let buf = [0u64; 512]; let p = (buf.as_ptr() as usize + 63) & !63;
        asm!("vzeroall", "2:", concat!(".rept ", $rept), $($line,)* ".endr", "dec rcx", "jnz 2b", inout("rcx") 2000u64 => _, in("rsi") p, clobber_abi("C")); black_box(&buf); })
}}
struct Prod(u8);
impl Pass<Fq> for Prod { type Output = ();
    #[inline(always)] fn run<P: Packed<Fq>>(self) {
        let mut v = [P::splat(black_box(Fq::from(7)).inverse().unwrap()); 8]; let b = v[0];
        for _ in 0..2048 / P::LANES { for i in 0..8 { match self.0 { 0 => v[i].scale(&b), 1 => v[0].scale(&b), 2 => v[i] = v[i].square(), _ => v[i] = v[i] - b } } }
        black_box(&v);
    }
}
fn main() {
    shardproof_kernels::keep_heaps(32);
    raw!("r.clk8", 10, ".rept 8", "imul rax, rax", ".endr");
    raw!("r.fma8", 10, ".irp i,0,1,2,3,4,5,6,7", "vfmadd231pd ymm\\i, ymm14, ymm15", ".endr");
    raw!("r.fma8add8", 10, ".irp i,0,1,2,3,4,5,6,7", "vfmadd231pd ymm\\i, ymm14, ymm15", "vaddpd ymm8, ymm12, ymm13", ".endr");
    raw!("r.fma8padd8", 10, ".irp i,0,1,2,3,4,5,6,7", "vfmadd231pd ymm\\i, ymm14, ymm15", "vpaddq ymm8, ymm12, ymm13", ".endr");
    raw!("r.pmul8padd8", 10, ".irp i,0,1,2,3,4,5,6,7", "vpmuludq ymm8, ymm14, ymm15", "vpaddq ymm\\i, ymm\\i, ymm8", ".endr");
    raw!("r.fma8pmul8", 10, ".irp i,0,1,2,3,4,5,6,7", "vfmadd231pd ymm\\i, ymm14, ymm15", "vpmuludq ymm8, ymm12, ymm13", ".endr");
    raw!("r.mov4", 10, ".irp i,0,1,2,3", "vmovapd ymm8, ymm14", "vfmadd213pd ymm8, ymm15, ymm13", "vsubpd ymm9, ymm13, ymm8", "vfmadd231pd ymm9, ymm14, ymm15", "vaddpd ymm\\i, ymm\\i, ymm9", ".endr");
    raw!("r.ld4", 10, ".irp i,0,1,2,3", "vmovapd ymm8, [rsi+32*\\i]", "vfmadd213pd ymm8, ymm15, ymm13", "vsubpd ymm9, ymm13, ymm8", "vfmadd231pd ymm9, ymm14, ymm15", "vaddpd ymm\\i, ymm\\i, ymm9", ".endr");
    raw!("r.ldld4", 10, ".irp i,0,1,2,3", "vmovapd ymm8, [rsi+32*\\i]", "vfmadd213pd ymm8, ymm15, ymm13", "vsubpd ymm9, ymm13, ymm8", "vfmadd231pd ymm9, ymm14, [rsi+32*\\i]", "vaddpd ymm\\i, ymm\\i, ymm9", ".endr");
    raw!("r.ld4x2000", 100, ".irp i,0,1,2,3", "vmovapd ymm8, [rsi+256+32*\\i]", "vfmadd213pd ymm8, ymm15, ymm13", "vsubpd ymm9, ymm13, ymm8", "vfmadd231pd ymm9, ymm14, ymm15", "vaddpd ymm\\i, ymm\\i, ymm9", ".endr");
    raw!("r.ld4x3000", 150, ".irp i,0,1,2,3", "vmovapd ymm8, [rsi+256+32*\\i]", "vfmadd213pd ymm8, ymm15, ymm13", "vsubpd ymm9, ymm13, ymm8", "vfmadd231pd ymm9, ymm14, ymm15", "vaddpd ymm\\i, ymm\\i, ymm9", ".endr");
    raw!("r.ld4x5000", 250, ".irp i,0,1,2,3", "vmovapd ymm8, [rsi+256+32*\\i]", "vfmadd213pd ymm8, ymm15, ymm13", "vsubpd ymm9, ymm13, ymm8", "vfmadd231pd ymm9, ymm14, ymm15", "vaddpd ymm\\i, ymm\\i, ymm9", ".endr");
    raw!("r.mulx4", 10, "xor eax,eax", ".irp i,8,9,10,11", "mulx rax, rdi, [rsi]", "adcx r\\i, rdi", "adox r\\i, rax", ".endr");
    let k = Kernel::current();
    for (i, n) in ["f.mul", "f.chain", "f.sq", "f.sub"].into_iter().enumerate() { row(n, 200, 2048 * 8, || move || k.run(Prod(i as u8))); }
    row("f.port", 200, 2048 * 8, || move || Kernel::PORTABLE.run(Prod(0)));
    if !std::env::args().any(|a| a.starts_with("m")) { println!(); return; }
    let mut x = Fr::from(5); let scalars: Vec<Fr> = (0..1 << 18).map(|_| { x = x.square() + Fr::ONE; x }).collect();
    let (seeds, scalars) = scalars.split_at(1 << 17);
    let points = rayon::ThreadPoolBuilder::new().num_threads(4).build().unwrap().install(|| FixedBase::new(k, G1Affine::generator(), 1 << 17).multiples(seeds).to_affine());
    for l in [8, 11, 13, 14, 15, 16, 17] {
        row(&format!("m{l:02}"), 700, 1 << l, || { let b = Bases::new(&points[..1 << l]); move || { black_box(b.msm(&scalars[..1 << l])); } });
    }
    println!();
}
