//! A process of its own, since it measures the whole process's memory.
#![cfg(all(target_os = "linux", target_env = "gnu"))]

fn resident_pages() -> u64 {
    let statm = std::fs::read_to_string("/proc/self/statm").unwrap();
    statm.split(' ').nth(1).unwrap().parse().unwrap()
}

#[test]
fn a_few_blocks_that_last_do_not_keep_a_bursts_memory() {
    let burst: Vec<_> = (0..8192).map(|_| vec![1u8; 16 << 10]).collect();
    let lasting: Vec<_> = std::hint::black_box(burst).into_iter().step_by(128).collect();
    let before = resident_pages();
    shardproof_kernels::trim_heaps();
    assert!(resident_pages() < before / 2);
    std::hint::black_box(lasting);
}
