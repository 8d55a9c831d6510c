//! Faults that follow the clock, so that their number does not grow with the rate of jobs.

use std::time::Duration;

use super::{Seat, lot};

const SPELL: Duration = Duration::from_secs(10);
const SEATS_FOR_EACH_STRAGGLER: u64 = 20;
/// A machine lasts so many spells on average.
const SPELLS_OF_A_LIFE: u64 = 100;
/// A liar may have to wait for work, so its part lasts this many spells.
const SPELLS_OF_A_LIAR: u64 = 3;

/// Ten seconds, in which a seat's part stays the same.
#[derive(Clone, Copy)]
pub(super) struct Spell {
    pub number: u64,
    seed: u64,
    seat: Seat,
}

impl Spell {
    /// `time` is since 1970.
    pub fn at(time: Duration, seed: u64, seat: Seat) -> Self {
        Self { number: time.as_secs() / SPELL.as_secs(), seed, seat }
    }

    pub fn straggles(self) -> bool {
        self.is_one_in("straggler", SEATS_FOR_EACH_STRAGGLER)
    }

    pub fn dies(self) -> bool {
        self.is_one_in("exit", SPELLS_OF_A_LIFE)
    }

    /// The spell that made this seat a liar. Each makes one in the whole fleet.
    pub fn lies_since(self) -> Option<u64> {
        let recent = self.number.saturating_sub(SPELLS_OF_A_LIAR - 1)..=self.number;
        recent.rev().find(|number| {
            lot(&format!("{} liar {number}", self.seed)) % self.seat.fleet == self.seat.index
        })
    }

    fn is_one_in(self, part: &str, count: u64) -> bool {
        let Self { number, seed, seat } = self;
        lot(&format!("{seed} {part} {number} {}", seat.index)).is_multiple_of(count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thousand_seats_have_the_stated_shares_of_each_part() {
        let (mut stragglers, mut deaths) = (0, 0);
        for time in (100..200).map(|spell| SPELL * spell) {
            let seats = (0..1000).map(|index| Spell::at(time, 7, Seat { index, fleet: 1000 }));
            stragglers += seats.clone().filter(|it| it.straggles()).count();
            deaths += seats.clone().filter(|it| it.dies()).count();
            assert_eq!(seats.filter(|it| it.lies_since() == Some(it.number)).count(), 1);
        }
        assert!((4700..5300).contains(&stragglers), "{stragglers}");
        assert!((850..1150).contains(&deaths), "{deaths}");
    }
}
