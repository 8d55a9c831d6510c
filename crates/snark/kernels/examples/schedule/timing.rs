//! About how long AMD's Zen 3 takes for a list of instructions. `journal/scheduled-products.md` has
//! its forecasts beside measurements.

use crate::graph::{Address, Base};
use crate::registers::{Instruction, Operand::*, SCRATCH, Unit};

/// How much of a core one thread has.
#[derive(Clone, Copy)]
pub struct Share {
    /// Instructions begun in a cycle.
    width: u8,
    /// Instructions begun and not retired.
    window: usize,
    /// Vectors that those have loaded or will compute.
    registers: usize,
    /// Instructions among which the units choose.
    queue: usize,
}

pub const WHOLE: Share = Share { width: 6, window: 256, registers: 135, queue: 56 };
pub const HALF: Share = Share { width: 3, window: 128, registers: 84, queue: 35 };

/// What has been begun in one cycle.
#[derive(Clone, Copy, Default)]
struct Cycle {
    instructions: u8,
    loads: u8,
    /// By [`Unit`].
    operations: [u8; 4],
}

impl Cycle {
    /// There are two adders and two multipliers, but together they keep up only 3.25 a cycle.
    fn has_room(&self, time: usize, unit: Unit) -> bool {
        let [_, sums, products, stores] = self.operations;
        let most = 3 + u8::from(time.is_multiple_of(4));
        match unit {
            Unit::Store => stores == 0,
            _ => self.operations[unit as usize] < 2 && sums + products < most,
        }
    }
}

/// The cycles that `code` adds, when it follows the end of a copy of itself.
pub fn cycles(code: &[Instruction], share: Share) -> f64 {
    let lead = code.len().min(200);
    let mut cycles = vec![Cycle::default(); 8 * code.len()];
    let (mut written, mut stored) = ([(0, Unit::None); 16], [0; SCRATCH]);
    let (mut retired, mut freed) = (Vec::with_capacity(2 * code.len()), Vec::with_capacity(2048));
    let (mut now, mut admitted, mut queued, mut latest) = (0, 0, 0, 0);
    let oldest = |times: &[usize], room| times.len().checked_sub(room).map_or(0, |i| times[i]);
    for &Instruction { unit, target, first, last, .. } in
        code[code.len() - lead..].iter().chain(code)
    {
        now = now.max(oldest(&retired, share.window)).max(oldest(&freed, share.registers));
        now += cycles[now..].iter().take_while(|cycle| cycle.instructions == share.width).count();
        cycles[now].instructions += 1;
        let mut time = now + 1;
        if let Memory(Address(base, index)) = last {
            time = if base == Base::Scratch { now.max(stored[index]) } else { now };
            time += cycles[time..].iter().take_while(|cycle| cycle.loads == 2).count();
            cycles[time].loads += 1;
            time += 7;
        }
        if unit != Unit::None {
            while admitted < now || queued >= share.queue {
                queued -= usize::from(cycles[admitted].operations.iter().sum::<u8>());
                admitted += 1;
            }
            time = time.max(admitted + 1);
            for source in [first, Some(last), Some(target).filter(|_| unit == Unit::Multiplier)] {
                if let Some(Register(number)) = source {
                    // A result takes a cycle more to reach another kind of unit.
                    let (ready, by) = written[number];
                    time = time.max(ready + usize::from(by != Unit::None && by != unit));
                }
            }
            while !cycles[time].has_room(time, unit) {
                time += 1;
            }
            cycles[time].operations[unit as usize] += 1;
            (queued, time) = (queued + 1, time + [0, 3, 4, 2][unit as usize]);
        }
        match (target, last) {
            (Register(to), Register(from)) if unit == Unit::None => written[to] = written[from],
            (Register(to), _) => written[to] = (time, unit),
            (Memory(Address(Base::Scratch, slot)), _) => stored[slot] = time,
            (Memory(_), _) => {}
        }
        latest = latest.max(time + 3);
        retired.push(latest);
        let vectors = [matches!(last, Memory(_)), matches!(unit, Unit::Adder | Unit::Multiplier)];
        freed.extend(vectors.into_iter().filter(|&is_taken| is_taken).map(|_| latest));
    }
    // An average over the last instructions lets the search see gains of less than a cycle.
    let end = |count: usize| retired[count - 32..count].iter().sum::<usize>() as f64 / 32.0;
    end(retired.len()) - end(lead)
}
