//! The work on one chunk: each witness's turn at what earlier chunks have left, and then its slice.

use std::sync::{Arc, Weak};

use shardproof_kernels::Kernel;
use shardproof_protocol::api::SliceName;
use shardproof_prover::{Carried, Group, Left, Shard, SliceError};
use tokio::sync::oneshot;

use crate::{Charge, Checks, Cutting, Room, Slice, Stop, flaw, on_threads};

pub(crate) struct Chunk {
    pub shard: Shard,
    pub room: Arc<Room>,
    /// Gone once nobody is left to read the slices.
    pub wanted: Weak<()>,
    /// For each call.
    pub threads: usize,
}

/// One witness's place in the order of chunks.
pub(crate) struct Turn {
    pub cutting: Arc<Cutting>,
    /// Ends when the chunk before has had its turn at the carried values.
    pub earlier: oneshot::Receiver<()>,
    /// Dropping it ends this chunk's.
    pub turn: oneshot::Sender<()>,
}

impl Chunk {
    /// The slices of one witness, or of those of a group. A group may add to the `later` checks.
    pub fn slices<E>(
        &self,
        number: u32,
        later: Option<&Checks>,
        mut turns: Vec<Turn>,
    ) -> Result<Vec<Slice>, Stop<E>> {
        let cuttings = Vec::from_iter(turns.iter().map(|it| it.cutting.clone()));
        let witnesses = cuttings.iter().map(|it| &it.witness).collect();
        let group = Group::new(Kernel::current(), &self.shard, witnesses);
        let left =
            |group: &Group| group.left(&[]).or_else(|| group.left(&self.earlier(&mut turns)?));
        let mut left = group.as_ref().and_then(left).into_iter().flatten();
        let carried = turns.into_iter().map(|turn| self.carried(turn, left.next()));
        let carried: Vec<_> = carried.collect::<Result<_, _>>()?;
        let put_off = |later: &Checks| {
            later.put_off(self.shard.kept(), cuttings.iter().map(|it| it.witness.clone()).collect())
        };
        let together = |group: Group| match later.is_some_and(put_off) {
            true => group.unchecked_slices(&carried),
            false => self.together(&group, &carried),
        };
        let slices = match group.and_then(together) {
            Some(slices) => slices,
            None => {
                let one = |at: usize| {
                    shardproof_prover::slice(&self.shard, &cuttings[at].witness, &carried[at])
                };
                let all =
                    on_threads(self.threads, (0..cuttings.len()).collect(), one).zip(&cuttings);
                all.map(|(it, of)| it.map_err(|error| of.flawed(error)))
                    .collect::<Result<_, _>>()?
            }
        };
        let named = |(bytes, of): (Vec<u8>, &Arc<Cutting>)| Slice {
            name: SliceName::of(number, of.number, &bytes),
            bytes: bytes.into(),
        };
        Ok(slices.into_iter().zip(&cuttings).map(named).collect())
    }

    /// Does other `work` for each witness.
    pub fn one_by_one<T, E>(
        &self,
        turns: Vec<Turn>,
        work: impl Fn(&Cutting, &Carried) -> Result<T, SliceError>,
    ) -> Result<Vec<T>, Stop<E>> {
        let one = |turn: Turn| {
            let cutting = turn.cutting.clone();
            work(&cutting, &self.carried(turn, None)?).map_err(|error| cutting.flawed(error))
        };
        turns.into_iter().map(one).collect()
    }

    fn together(&self, group: &Group, carried: &[Carried]) -> Option<Vec<Vec<u8>>> {
        let task = |run: usize| match run < group.runs() {
            true => group.satisfies(run).then(Vec::new),
            false => group.unchecked_slices(carried),
        };
        on_threads(self.threads, (0..=group.runs()).collect(), task)
            .collect::<Option<Vec<_>>>()?
            .pop()
    }

    /// Waits for all of these turns, and gives what the chunk reads of each one's carried values.
    fn earlier(&self, turns: &mut [Turn]) -> Option<Vec<Carried>> {
        let read = |Turn { cutting, earlier, .. }: &mut Turn| {
            let _ = std::mem::replace(earlier, oneshot::channel().1).blocking_recv();
            let held = cutting.carried.lock().expect("no holder panics");
            Some(held.as_ref().ok()?.0.read_by(&self.shard))
        };
        turns.iter_mut().map(read).collect()
    }

    /// What this chunk reads of a witness's carried values. It adds what it has `left`, or finds that.
    fn carried<E>(
        &self,
        Turn { cutting, earlier, turn }: Turn,
        left: Option<Left>,
    ) -> Result<Carried, Stop<E>> {
        let Self { shard, room, wanted, .. } = self;
        let left = left.or_else(|| Carried::left_by(shard, &cutting.witness));
        let _ = earlier.blocking_recv();
        if wanted.strong_count() == 0 {
            return Err(Stop::Outgrown { alone: false });
        }
        let mut held = cutting.carried.lock().expect("no holder panics");
        let (carried, charge) = held.as_mut().map_err(|&mut alone| Stop::Outgrown { alone })?;
        let absorbed = match left {
            Some(left) => carried.extend(shard, left),
            None => carried.absorb(shard, &cutting.witness),
        };
        absorbed.map_err(|error| cutting.flawed(error))?;
        let charge = charge.get_or_insert_with(|| Charge { room: room.clone(), bytes: 0 });
        let (before, bytes) = (charge.bytes, carried.memory_bytes());
        if charge.set(bytes) && bytes > before {
            let alone = bytes > room.most;
            *held = Err(alone);
            return Err(Stop::Outgrown { alone });
        }
        drop(turn);
        Ok(carried.read_by(shard))
    }
}

impl Cutting {
    fn flawed<E>(&self, error: SliceError) -> Stop<E> {
        Stop::Flawed { witness: self.number, flaw: flaw(error) }
    }
}
