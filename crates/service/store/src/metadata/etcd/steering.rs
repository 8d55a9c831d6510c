//! Which member should lead etcd.
//!
//! Every commit passes through that member. So the leader of cell 0 draws etcd's leadership to the
//! member that answers it soonest: off one that is slow, and across regions to its own. A coordinator
//! that is itself far from most members must not, and any other takes the leadership away from there.

use std::time::Duration;

/// A member is clearly slower if it takes twice as long, and so much more.
const MARGIN: Duration = Duration::from_millis(10);
/// A coordinator is cut off if no two members answer it within this time.
const NEAR: Duration = Duration::from_millis(100);

/// Whether any of the members with these probe times is clearly slower than another.
pub(super) fn is_uneven(all: &[Duration]) -> bool {
    all.iter().any(|&slow| all.iter().any(|&quick| slow > 2 * quick + MARGIN))
}

/// Whether a coordinator would take etcd's leadership from a member with this probe `time`. `all` has
/// every member's. The others' bar is so high that none undoes what the one that `leads` has done.
pub(super) fn is_too_slow(time: Duration, all: &[Duration], leads: bool) -> bool {
    let mut all = all.to_vec();
    all.sort_unstable();
    let [quickest, _, _, ..] = all[..] else { return false };
    let median = all[all.len() / 2];
    leads && median < NEAR && time > 2 * quickest + MARGIN || time > 2 * median + NEAR + MARGIN
}

#[test]
fn leadership_leaves_a_slow_member_and_follows_no_coordinator_that_is_cut_off() {
    let moves = |all: [u64; 3], leads| {
        let all = all.map(Duration::from_millis);
        all.map(|time| is_too_slow(time, &all, leads))
    };
    assert_eq!(moves([1, 2, 30], true), [false, false, true], "a slow member");
    assert_eq!(moves([1, 30, 45], true), [false, true, true], "three regions");
    assert_eq!(moves([1, 30, 60], false), [false; 3], "a standby there");
    assert_eq!(moves([1, 280, 295], true), [false; 3], "its own region's links are slow");
    assert_eq!(moves([1, 60, 280], false), [false, false, true], "and seen from elsewhere");
    assert_eq!(moves([1, 60, 2000], true), [false, true, true], "one region is lost");
    assert_eq!(moves([40, 45, 60], true), [false; 3], "all are slow");
}
