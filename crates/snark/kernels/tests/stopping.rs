//! A computation that is stopped, and a mapped file that is cut short, end no process.

use std::fs::File;
use std::sync::mpsc;
use std::time::Duration;

use ark_bn254::{Fr, G1Affine};
use ark_ec::AffineRepr;
use shardproof_kernels::{
    Bases, CancelToken, map_file, mapping_faults, survive_mapping_faults, unless_stopped,
};

#[test]
fn a_brake_stops_an_msm_on_its_own_threads_until_it_is_released() {
    let (cancel_token, bases) =
        (CancelToken::default(), Bases::new(&[G1Affine::generator(); 4096]));
    let (pool, scalars) = (cancel_token.pool(2).unwrap(), Vec::from_iter((0..4096).map(Fr::from)));
    let msm = || unless_stopped(|| bases.msm(&scalars));
    cancel_token.pull();
    assert_eq!(pool.install(msm), None);
    let elsewhere = msm().unwrap();
    cancel_token.release();
    assert_eq!(pool.install(msm), Some(elsewhere));
}

#[test]
fn a_held_msm_goes_on_once_it_is_resumed_or_its_time_is_up_and_can_be_stopped() {
    let (cancel_token, bases) = (CancelToken::default(), Bases::new(&[G1Affine::generator(); 64]));
    let (pool, scalars) = (cancel_token.pool(2).unwrap(), Vec::from_iter((0..64).map(Fr::from)));
    let msm = || unless_stopped(|| bases.msm(&scalars));
    cancel_token.hold(Duration::from_millis(1));
    assert_eq!(pool.install(msm), msm());
    for (end, result) in
        [(CancelToken::resume as fn(&CancelToken), msm()), (CancelToken::pull, None)]
    {
        let (to, done) = mpsc::channel();
        cancel_token.hold(Duration::from_secs(3600));
        std::thread::scope(|scope| {
            scope.spawn(|| to.send(pool.install(msm)));
            assert!(done.recv_timeout(Duration::from_millis(200)).is_err());
            end(&cancel_token);
        });
        assert_eq!(done.recv().unwrap(), result);
    }
}

#[test]
fn a_mapping_whose_file_is_cut_short_reads_as_zeros_and_is_counted() {
    let path = std::env::temp_dir().join(format!("shardproof-mapping-{}", std::process::id()));
    std::fs::write(&path, [7; 1 << 17]).unwrap();
    let file = File::options().read(true).write(true).open(&path).unwrap();
    std::fs::remove_file(path).unwrap();
    survive_mapping_faults();
    let (_other, map) = (map_file(&file).unwrap(), map_file(&file).unwrap());
    let read = |at: usize| std::hint::black_box(map.as_ref())[at];
    assert_eq!((read(0), mapping_faults()), (7, 0));
    file.set_len(0).unwrap();
    assert_eq!((std::hint::black_box(read(100_000)), mapping_faults()), (0, 1));
}
