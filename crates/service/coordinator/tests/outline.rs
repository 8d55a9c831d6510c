//! The stored outline of a run.

use shardproof_coordinator::records::{decode, encode};
use shardproof_prover::{Outline, RowSize, Schedule, Scheme};

/// Format 7 has a count of witnesses where an outline now has its stacking.
#[test]
fn an_outline_of_witnesses_side_by_side_is_stored_as_in_format_7() {
    for count in 1..=64u8 {
        let earlier = encode(&(
            Scheme::Powers,
            17u8,
            Schedule(vec![1, 2]),
            u64::from(count),
            RowSize::default(),
        ));
        let outline: Outline = decode(&earlier).unwrap();
        let stacking = outline.stacking;
        assert_eq!(
            (stacking.witnesses, stacking.width, stacking.log_lanes),
            (count.into(), count, 0)
        );
        assert_eq!(encode(&outline), earlier);
    }
}
