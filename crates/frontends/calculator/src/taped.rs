//! A calculator together with its tape: what the tape does not give is left to the calculator itself.

use std::sync::{Arc, OnceLock};

use shardproof_circuit::Witness;

use crate::batch::side_by_side;
use crate::taping::Taping;
use crate::{Error, Input, Wanted};

/// A way to calculate without a tape.
pub(crate) trait Untaped: Sync {
    /// For one thread: gives the witness of each numbered input, and the fuel that it took.
    fn hand(&self, wanted: &Wanted) -> impl FnMut(usize, &Input) -> Result<(Witness, u64), Error>;
}

#[derive(Clone)]
pub(crate) struct Taped<U> {
    pub untaped: U,
    /// `None` if it can have no tape.
    pub taping: Option<Arc<Taping>>,
}

impl<U: Untaped> Taped<U> {
    pub fn calculate(
        &self,
        inputs: &[Input],
        threads: usize,
        wanted: &Wanted,
        progress: impl Fn() + Sync,
    ) -> Result<Vec<Witness>, Error> {
        let taping = self.taping.as_ref();
        // The tape takes all inputs from the first at which it is there.
        let taped = &OnceLock::<(usize, Vec<Option<Witness>>)>::new();
        let of_tape = move |number: usize| {
            let taping = taping.filter(|it| it.is_settled())?;
            let (first, rest) =
                taped.get_or_init(|| (number, taping.run(&inputs[number..], threads, wanted)));
            rest.get(number.checked_sub(*first)?)?.clone()
        };
        // Before any other thread could begin at a later input.
        of_tape(0);
        let hand = || {
            let mut untaped = self.untaped.hand(wanted);
            move |number: usize, input: &Input| {
                if let Some(witness) = of_tape(number) {
                    return Ok(witness);
                }
                let (witness, fuel) = untaped(number, input)?;
                taping.inspect(|it| it.learn(input, &witness, fuel));
                Ok(witness)
            }
        };
        let witnesses = side_by_side(inputs, threads, wanted, progress, hand)?;
        taping.inspect(|it| it.account(taped.get().map_or(&[], |it| &it.1), inputs.len()));
        Ok(witnesses)
    }

    /// Whether the WebAssembly gives this witness too. If not, the tape is never run again.
    pub fn confirms(
        &self,
        input: &Input,
        witness: &Witness,
        wanted: &Wanted,
    ) -> Result<bool, Error> {
        let Some(taping) = self.taping.as_ref().filter(|it| it.tape().is_some()) else {
            return Ok(true);
        };
        let is_same = match self.untaped.hand(wanted)(0, input) {
            Err(Error::Failed { .. }) => false,
            again => again?.0.words() == witness.words(),
        };
        if !is_same {
            taping.drop_for_good();
        }
        Ok(is_same)
    }
}
