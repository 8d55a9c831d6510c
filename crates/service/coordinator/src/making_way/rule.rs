//! When a standby would serve a cell clearly better than its leader. It reads no clock and no store.
//! journal/making-way.md has the numbers' reasons.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::machine::Machine;

/// Well beyond what a store under load, or with a frozen member, takes to answer.
pub const PATIENCE: Duration = Duration::from_secs(8);
/// Longer than a standby takes from one objection to the next.
pub(super) const HEARING: Duration = Duration::from_secs(4);
/// Lateness is borne for so long, since measurements scatter. A standby then knows whether its disk is full.
const LATE_FOR: Duration = Duration::from_millis(1400);

/// Calls that wait so long for the core are late. A timer alone takes up to 2 ms.
pub(super) const LATE: Duration = Duration::from_millis(3);
/// A difference in the distance to the stores counts from here on.
const FAR: Duration = Duration::from_millis(80);
/// A leader's probes of the stores queue for its own threads at each of several turns, and a call to
/// its core only once. Under overload they took up to six times as long.
const WAITS_A_PROBE: u32 = 8;
/// A standby must be so many times as quick,
const MARGIN: f64 = 1.5;
/// or twice that if it has made way itself within this time, in case the measurements mislead.
const LATELY: Duration = Duration::from_secs(120);
/// But no machine is three times as quick as one with half of its CPU, so that is borne only so long.
const LATE_AGAIN_FOR: Duration = Duration::from_secs(15);
/// Two measurements of one saturated machine's speed may differ by so much.
const SCATTER: f64 = 0.25;

/// Nobody can tell whether tenants would reach a standby, but for one that they did not reach while
/// it led. That takes over from a leader who serves no tenant after the first of these times, from
/// one who lacks some bans after the second, and from a late one after the third.
const AFTER_UNREACHED: [Duration; 3] =
    [Duration::from_secs(16), Duration::from_secs(600), Duration::from_secs(3600)];

/// How one coordinator stands. Leaders and standbys measure it alike.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Condition {
    /// A bit for each cell whose notices, and so whose bans, it cannot read.
    pub unread_cells: u64,
    /// How many its gateway hears. Each worker logs in at every coordinator.
    pub workers: usize,
    pub is_disk_full: bool,
    /// The bucket takes none of its writes, though it may answer its reads.
    pub cannot_write: bool,
    pub machine: Machine,
    /// A round trip to a quorum of etcd, and one to the bucket.
    pub distance: Duration,
}

/// The condition of a leader, with what only leading shows.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Plight {
    pub condition: Condition,
    /// How long calls wait for its core.
    pub wait: Duration,
    /// Jobs wait, and no worker of the cell answers. Otherwise no count of logins unseats a leader.
    pub lacks_workers: bool,
    /// Tenants reach a standby, and neither they nor it reach the leader.
    pub is_unreached: bool,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Standby {
    pub condition: Condition,
    pub since_it_made_way: Duration,
    pub since_it_was_unreached: Duration,
}

impl Plight {
    /// Whether any standby could do clearly better.
    pub fn is_serious(&self) -> bool {
        let Condition { unread_cells, is_disk_full, cannot_write, .. } = self.condition;
        let is_late = self.lacks_cpu() || self.least_distance() > FAR;
        is_late
            || self.is_unreached
            || self.lacks_workers
            || unread_cells != 0
            || is_disk_full
            || cannot_write
    }

    /// What its own load does not explain of its distance.
    fn least_distance(&self) -> Duration {
        self.condition.distance.saturating_sub(WAITS_A_PROBE * self.wait)
    }

    /// Whether its calls are late, and an ample machine would be clearly quicker.
    pub fn lacks_cpu(&self) -> bool {
        let machine = self.condition.machine;
        self.wait >= LATE && MARGIN * machine.speed(machine.used) <= 1.0
    }
}

impl Standby {
    /// If it would do clearly better, for how long that must last before it takes over.
    pub fn relieves(&self, plight: &Plight) -> Option<Duration> {
        let (own, leader) = (&self.condition, &plight.condition);
        let [for_tenants, for_bans, for_lateness] =
            AFTER_UNREACHED.map(|rest| self.since_it_was_unreached >= rest && !own.is_disk_full);
        let is_no_worse = own.unread_cells & !leader.unread_cells == 0
            && 2 * own.workers >= leader.workers
            && !own.cannot_write;

        let is_quicker = |margin| is_no_worse && for_lateness && self.is_quicker(plight, margin);
        if is_quicker(if self.since_it_made_way < LATELY { 2.0 * MARGIN } else { MARGIN }) {
            return Some(LATE_FOR);
        }
        if for_tenants && plight.is_unreached {
            // It took one hearing to find, and a second must confirm it.
            return Some(HEARING + LATE_FOR / 4);
        }
        // A leader without workers proves nothing, so any standby that has them is better.
        let is_better = plight.lacks_workers && own.workers > 2 * leader.workers
            || for_tenants && (leader.is_disk_full || is_no_worse && leader.cannot_write)
            || for_bans && is_no_worse && own.unread_cells != leader.unread_cells;
        is_better.then_some(PATIENCE).or(is_quicker(MARGIN).then_some(LATE_AGAIN_FOR))
    }

    /// A leader's own load makes it late too, and would do the same here. So its wait counts only as
    /// far as the machines differ, and its distance only beyond that wait.
    fn is_quicker(
        &self,
        plight @ Plight { condition: leader, wait, .. }: &Plight,
        margin: f64,
    ) -> bool {
        let own = &self.condition;
        let load = leader.machine.used;
        let [ours, theirs] = [own, leader].map(|it| it.machine.speed(load));
        let has_more_cpu = plight.lacks_cpu()
            && outruns(ours, theirs, margin)
            && own.distance <= leader.distance + FAR + *wait;
        let is_nearer = plight.least_distance() > own.distance.mul_f64(margin) + FAR;
        has_more_cpu || is_nearer && !outruns(theirs, ours, MARGIN)
    }
}

fn outruns(speed: f64, other: f64, margin: f64) -> bool {
    speed >= (margin * other).max(other + SCATTER)
}

/// Whether a leader on the first machine may hand a cell to the second, to spread the cells. It must
/// not come straight back.
pub(crate) fn may_spread(leader: (Machine, Duration), bidder: (Machine, Duration)) -> bool {
    let [theirs, ours] = [leader.0, bidder.0].map(|it| it.speed(leader.0.used));
    !outruns(theirs, ours, MARGIN) && bidder.1 <= leader.1.mul_f64(MARGIN) + FAR
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    const fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    pub const fn machine(room: f64, used: f64, stalled: f64) -> Machine {
        Machine { room, used, stalled, stolen: 0.0 }
    }

    pub const SOUND: Condition = Condition {
        unread_cells: 0,
        workers: 8,
        is_disk_full: false,
        cannot_write: false,
        machine: machine(8.0, 0.0, 0.0),
        distance: ms(2),
    };

    pub fn leader(condition: Condition, wait_ms: u64) -> Plight {
        Plight {
            condition,
            wait: ms(wait_ms),
            lacks_workers: condition.workers == 0,
            is_unreached: false,
        }
    }

    pub fn standby(condition: Condition) -> Standby {
        Standby {
            condition,
            since_it_made_way: Duration::MAX,
            since_it_was_unreached: Duration::MAX,
        }
    }

    pub fn on(machine: Machine) -> Condition {
        Condition { machine, ..SOUND }
    }

    fn at(distance_ms: u64) -> Condition {
        Condition { distance: ms(distance_ms), ..SOUND }
    }

    fn moves(leader: Plight, standby: Standby) -> bool {
        leader.is_serious() && standby.relieves(&leader).is_some()
    }

    #[test]
    fn a_late_leader_makes_way_for_a_quicker_machine_or_a_nearer_one() {
        for (case, condition, wait) in [
            ("frozen half of the time", on(machine(8.0, 3.0, 0.5)), 6),
            ("and full for the rest", on(machine(8.0, 4.0, 0.5)), 900),
            ("six neighbours on its core", on(machine(0.1, 0.1, 0.0)), 4),
            ("a small quota", on(machine(0.4, 0.4, 0.6)), 30),
            ("a second cell", on(machine(4.0, 4.0, 0.0)), 50),
            ("slow links", at(600), 1),
        ] {
            assert!(moves(leader(condition, wait), standby(SOUND)), "{case}");
        }
        assert!(moves(leader(at(640), 1), standby(at(150))), "among regions");
        assert!(!moves(leader(on(machine(8.0, 0.2, 0.5)), 1), standby(SOUND)), "it is not late");
    }

    #[test]
    fn nobody_moves_when_all_are_equally_slow() {
        let lagging = Condition { distance: ms(300), ..on(machine(8.0, 8.0, 0.4)) };
        for (case, late, idle) in [
            ("its own load", on(machine(8.0, 8.0, 0.4)), SOUND),
            ("which delays its probes too", lagging, SOUND),
            ("its core thread alone", on(machine(8.0, 3.0, 0.0)), on(machine(32.0, 0.0, 0.0))),
            ("a quota each", on(machine(0.5, 0.5, 0.5)), on(machine(0.5, 0.0, 0.0))),
            ("a neighbour each", on(machine(0.86, 0.86, 0.0)), on(machine(0.0, 0.0, 0.0))),
            ("crowded hosts", on(machine(8.0, 3.0, 0.5)), on(machine(8.0, 0.0, 0.45))),
            ("one saturated machine", on(machine(0.5, 0.3, 0.2)), on(machine(0.2, 0.0, 0.1))),
            ("slow stores", at(900), at(700)),
        ] {
            assert!(!moves(leader(late, 400), standby(idle)), "{case}");
        }
    }

    /// As measured on two cores, at twice the load that they could prove.
    #[test]
    fn an_overloaded_leader_is_not_taken_for_a_far_one() {
        let idle = Condition { distance: ms(5), ..on(machine(0.83, 0.0, 0.01)) };
        for (distance, wait) in [(440, 71), (252, 140), (649, 129)] {
            let full = Condition { distance: ms(distance), ..on(machine(0.84, 0.77, 0.0)) };
            assert!(!moves(leader(full, wait), standby(idle)), "{distance} ms");
        }
        assert!(moves(leader(at(600), 40), standby(SOUND)), "it is busy, and far too");
    }

    /// As on the taped load: three coordinators share fourteen cores, and the leader would use twelve.
    #[test]
    fn a_standby_on_a_busy_leaders_machine_counts_the_cores_that_the_leader_would_leave() {
        let (own, leaders) = ("http://host:7400", "http://host:7410");
        let relieves = |late: Machine, idle: Machine, at| {
            let idle = idle.without_leader([own, at], late.used, 14.0);
            moves(leader(on(late), 20), standby(on(idle)))
        };
        let (frozen, beside) = (machine(13.0, 6.0, 0.5), machine(7.0, 0.0, 0.0));
        assert!(relieves(frozen, beside, leaders));
        assert!(!relieves(frozen, beside, "http://other:7400"), "a neighbour has those cores");
        assert!(!relieves(machine(13.0, 13.0, 0.0), machine(0.0, 0.0, 0.0), leaders), "it is full");
    }

    #[test]
    fn one_handicap_is_not_traded_for_another() {
        let (starved, far) = (on(machine(8.0, 0.0, 0.5)), at(600));
        assert!(!moves(leader(starved, 6), standby(far)));
        assert!(!moves(leader(far, 1), standby(starved)));
        for worse in [
            Condition { workers: 3, ..SOUND },
            Condition { unread_cells: 2, ..SOUND },
            Condition { is_disk_full: true, ..SOUND },
            Condition { cannot_write: true, ..SOUND },
        ] {
            assert!(!moves(leader(starved, 6), standby(worse)), "{worse:?}");
        }
    }

    #[test]
    fn one_that_has_just_made_way_needs_twice_the_margin_or_more_time() {
        let lately = Standby { since_it_made_way: ms(1), ..standby(SOUND) };
        assert_eq!(lately.relieves(&leader(on(machine(8.0, 1.0, 0.5)), 6)), Some(LATE_AGAIN_FOR));
        assert_eq!(lately.relieves(&leader(on(machine(0.1, 0.1, 0.0)), 6)), Some(LATE_FOR));
    }

    #[test]
    fn a_leader_that_cannot_serve_makes_way_for_a_standby_that_can_and_not_for_its_equal() {
        let (deserted, cut_off) =
            (Condition { workers: 0, ..SOUND }, Condition { unread_cells: 1, ..SOUND });
        let (full, shut) =
            (Condition { is_disk_full: true, ..SOUND }, Condition { cannot_write: true, ..SOUND });
        for trouble in [deserted, cut_off, full, shut] {
            assert_eq!(standby(SOUND).relieves(&leader(trouble, 0)), Some(PATIENCE), "{trouble:?}");
            assert!(!moves(leader(trouble, 0), standby(trouble)), "{trouble:?}");
        }
        for other in [on(machine(0.1, 0.0, 0.0)), cut_off, full] {
            assert!(moves(leader(deserted, 0), standby(other)), "{other:?}");
        }
        for other in [deserted, full, Condition { unread_cells: 4, ..SOUND }] {
            assert!(!moves(leader(cut_off, 0), standby(other)), "{other:?}");
        }
        assert!(!moves(leader(SOUND, 0), standby(Condition { workers: 10_000, ..SOUND })));
    }

    #[test]
    fn one_that_no_tenant_reached_waits_the_longer_the_better_the_leader_serves() {
        let first_second = |plight| {
            let after = |seconds| Standby {
                since_it_was_unreached: Duration::from_secs(seconds),
                ..standby(SOUND)
            };
            (0..).find(|&seconds| moves(plight, after(seconds)))
        };
        let plights = [
            leader(Condition { workers: 0, ..SOUND }, 0),
            Plight { is_unreached: true, ..leader(SOUND, 0) },
            leader(Condition { unread_cells: 1, ..SOUND }, 0),
            leader(on(machine(0.1, 0.1, 0.0)), 6),
        ];
        assert_eq!(plights.map(first_second), [0, 16, 600, 3600].map(Some));
    }

    #[test]
    fn no_cell_is_spread_to_a_coordinator_that_would_hand_it_back() {
        let two_cells = (machine(5.5, 2.5, 0.0), ms(2));
        assert!(may_spread(two_cells, (SOUND.machine, ms(60))));
        assert!(!may_spread(two_cells, (machine(8.0, 0.0, 0.5), ms(2))));
        assert!(!may_spread(two_cells, (SOUND.machine, ms(500))));
    }
}
