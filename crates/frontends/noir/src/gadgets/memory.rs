//! An array that is read and written at indices which only the witness knows.
//!
//! Nothing here can draw a challenge. So either each access looks at every element, or a network
//! sorts the accesses by index and time, and each is compared with the one before it.

use ark_bn254::Fr;
use ark_ff::{Field, PrimeField, Zero};

use super::network;
use crate::system::{Sum, System};

/// Well within what one constraint may have in the quintic layout.
const LONGEST_SUM: usize = 256;

pub struct Access {
    pub is_write: bool,
    pub index: Sum,
    pub value: Sum,
}

pub struct Memory {
    pub initial: Vec<Sum>,
    pub accesses: Vec<Access>,
}

impl Memory {
    /// Requires that each index is in bounds, and that each read gives what was last put there.
    pub fn check(self, system: &mut System) {
        if self.is_cheaper_sorted() { self.check_sorted(system) } else { self.scan(system) }
    }

    /// By about how many rows each way takes. This decides verifying keys, so it stays as it is.
    pub fn is_cheaper_sorted(&self) -> bool {
        let records = self.initial.len() + self.accesses.len();
        let levels = records.next_power_of_two().ilog2() as usize;
        3 * records * levels < self.initial.len() * self.accesses.len()
    }

    pub fn scan(self, system: &mut System) {
        let mut elements = self.initial;
        for Access { is_write, index, value } in self.accesses {
            // Only the flag at the index can be other than zero, and all of them add up to one.
            let (mut flags, mut distance) = (Sum::ZERO, index);
            for (element, count) in elements.iter_mut().zip(1usize..) {
                let is_here = system.hint(distance.value().is_zero().into());
                system.require(&is_here, &distance, &Sum::ZERO);
                if is_write {
                    *element = system.select(&is_here, &value, element);
                } else {
                    system.require(&is_here, &(&value - element), &Sum::ZERO);
                }
                (flags, distance) = (flags + &is_here, distance - &Sum::ONE);
                if count.is_multiple_of(LONGEST_SUM) {
                    flags = system.name(flags);
                }
            }
            system.require_equal(&flags, &Sum::ONE);
        }
    }

    /// A record is an index, a stamp and a value. A stamp is twice the time, plus one for a write.
    /// The elements are written at time 0, and there must be one.
    pub fn check_sorted(self, system: &mut System) {
        let number = |it: usize| Sum::of((it as u64).into());
        let last_index = number(self.initial.len() - 1);
        let time_bits = self.accesses.len().next_power_of_two().ilog2() as usize;
        let initial = self.initial.into_iter().enumerate();
        let accesses = self.accesses.into_iter().zip(1..).map(|(access, time)| {
            [access.index, number(2 * time + usize::from(access.is_write)), access.value]
        });
        let records = initial.map(|(at, value)| [number(at), Sum::ONE, value]).chain(accesses);
        let records = Vec::from_iter(records);
        let mut sources = Vec::from_iter(0..records.len());
        sources.sort_by_cached_key(|&at| records[at][0].value().into_bigint());
        let sorted = network::permute(system, records, &network::inverse(&sources));

        system.require_equal(&sorted[0][0], &Sum::ZERO);
        system.require_equal(&sorted[0][1], &Sum::ONE);
        system.require_equal(&sorted[sorted.len() - 1][0], &last_index);
        let (mut last_time, half) = (Sum::ZERO, Fr::from(2).inverse().expect("two is not zero"));
        for [[last_index, _, last_value], [index, stamp, value]] in sorted.array_windows() {
            let stays = Sum::ONE - index + last_index;
            system.require_bit(&stays);
            let is_write = system.hint_bit(stamp.value().into_bigint().0[0] % 2 == 1);
            let is_write = system.pack(&[is_write]);
            // Each time is a small step from zero or from the last. So it is a whole number, and
            // `is_write` is the stamp's lowest bit.
            let time = (stamp - &is_write) * half;
            let step = system.mul_add(&-stays, &(last_time + &Sum::ONE), &time);
            system.bits(&step, time_bits);
            system.require(&(Sum::ONE - &is_write), &(value - last_value), &Sum::ZERO);
            last_time = time;
        }
    }
}
