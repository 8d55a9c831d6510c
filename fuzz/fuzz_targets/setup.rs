//! Setup files, read at every level.
#![no_main]

use libfuzzer_sys::fuzz_target;
use shardproof_fuzz::resealed;
use shardproof_prover::PstSetup;

fuzz_target!(|bytes: &[u8]| {
    let Ok(setup) = PstSetup::open(resealed(bytes)) else { return };
    for level in 0..=setup.log_rows() {
        assert_eq!(setup.tau(level).len(), usize::from(level));
        let _ = setup.points(level, 0..1 << level);
    }
});
