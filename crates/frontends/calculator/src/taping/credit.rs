//! Whether a tape is worth running. An input that it leaves costs its time on top of the WebAssembly's.
//!
//! A tape earns what it saves, and a small share of each witness that the WebAssembly gives. It rests
//! while it is in debt. So it never adds more than that share, and it is soon tried again.
//! A quick tape never rests, since losing it for a few inputs would cost more than it can waste.

/// The share is one in so many.
const SHARE: i64 = 16;

/// In Wasmtime's instructions.
#[derive(Clone, Copy)]
pub struct Costs {
    /// Of one input on the tape.
    pub tape: u64,
    /// Of one in the WebAssembly.
    pub untaped: u64,
}

/// How much of its credit a tape has used.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Used(pub i64);

impl Used {
    /// Its credit is a few witnesses.
    pub fn is_in_debt(self, costs: Costs) -> bool {
        self.0 > SHARE * costs.untaped as i64
    }

    /// After a batch of `all` inputs, of which the tape has `tried` and `given` so many.
    pub fn after(self, costs: Costs, [all, tried, given]: [usize; 3]) -> Self {
        let [all, tried, given] = [all, tried, given].map(|it| it as i64);
        let (tape, untaped) = (costs.tape as i64, costs.untaped as i64);
        let earned = given * untaped + (all - given) * untaped / SHARE;
        Self(self.0.saturating_add(tried * tape - earned).max(0))
    }
}
