//! Slicing one chunk of several witnesses [abreast](Abreast), for a circuit that keeps its R1CS.
//!
//! The slices are exactly those of [`slice`](super::slice). Where this gives none it says no reason,
//! and the witnesses must be taken one by one. `journal/witnesses-abreast.md` has what it gains.

use ark_ff::{AdditiveGroup, BigInt};
use shardproof_circuit::{Abreast, KeptConstraints, Witness};
use shardproof_kernels::{Kernel, MAX_LANES, Packed, Pass};
use shardproof_verifier::Fr;

use super::{Carried, Left, is_defined_here};
use crate::derivation::{Step, across};
use crate::{Shard, needs::Needs, packing::List};

/// With fewer witnesses, most of each vector would be idle.
const LEAST_WITNESSES: usize = 6;

/// One chunk of up to [`Self::most`] witnesses.
pub struct Group<'a> {
    kernel: Kernel,
    shard: &'a Shard,
    witnesses: Vec<&'a Witness>,
}

impl<'a> Group<'a> {
    /// The size of a full group, of so many `witnesses`. It is 1 if they gain nothing from groups.
    pub fn most(
        kernel: Kernel,
        relation: &shardproof_relation::Relation,
        witnesses: usize,
    ) -> usize {
        let gains = witnesses >= LEAST_WITNESSES && KeptConstraints::go_with(relation);
        if gains && relation.table().is_none() { kernel.lanes() } else { 1 }
    }

    /// `None` if these are no group.
    pub fn new(kernel: Kernel, shard: &'a Shard, witnesses: Vec<&'a Witness>) -> Option<Self> {
        let fits = (2..=Self::most(kernel, &shard.relation, witnesses.len()))
            .contains(&witnesses.len())
            && shard.definitions.divisions().next().is_none()
            && witnesses.iter().all(|it| it.check_len(shard.context.witness_len).is_ok());
        fits.then_some(Self { kernel, shard, witnesses })
    }

    /// What the chunk leaves of each witness for later ones. That is usually the same as
    /// [`Carried::left_by`], and `earlier` can then be empty.
    pub fn left(&self, earlier: &[Carried]) -> Option<Vec<Left>> {
        self.kernel.run(Leave(self, earlier))
    }

    /// How many runs of constraints the chunk keeps.
    pub fn runs(&self) -> usize {
        self.shard.kept.len()
    }

    /// Whether every witness was seen to satisfy that run.
    pub fn satisfies(&self, run: usize) -> bool {
        self.shard.kept[run].hold_for_all(self.kernel, &self.witnesses)
    }

    /// Each witness's slice. They count only if the group [satisfies](Self::satisfies) every run.
    pub fn unchecked_slices(&self, carried: &[Carried]) -> Option<Vec<Vec<u8>>> {
        self.kernel.run(Send(self, carried))
    }
}

struct Leave<'a>(&'a Group<'a>, &'a [Carried]);

impl Pass for Leave<'_> {
    type Output = Option<Vec<Left>>;

    #[inline(always)]
    fn run<P: Packed>(self) -> Self::Output {
        let (Self(group, earlier), mut lanes) = (self, [Fr::ZERO; MAX_LANES]);
        let needs = Needs::to_leave(group.shard);
        let mut values = Values::<P>::new(group, earlier, needs)?;
        let mut all = Vec::from_iter(group.witnesses.iter().map(|_| Left::default()));
        for &at in &needs.ends {
            values.get(at as usize)?.store(&mut lanes);
            let address = group.shard.variables[at as usize].address;
            all.iter_mut().zip(lanes).for_each(|(left, it)| left.variables.push((address, it)));
        }
        Some(all)
    }
}

struct Send<'a>(&'a Group<'a>, &'a [Carried]);

impl Pass for Send<'_> {
    type Output = Option<Vec<Vec<u8>>>;

    #[inline(always)]
    fn run<P: Packed>(self) -> Self::Output {
        let (Self(group, carried), mut lanes) = (self, [Fr::ZERO; MAX_LANES]);
        let (shard, held_one) = (group.shard, P::splat(Fr::new_unchecked(BigInt::one())));
        let mut values = Values::<P>::new(group, carried, Needs::to_send(shard))?;
        let mut lists =
            Vec::from_iter(group.witnesses.iter().map(|_| List::of_values(shard.given.len())));
        for &at in &shard.given {
            let (place, wire) = (values.places[at as usize], shard.variables[at as usize].address);
            let are_held = values.wires.are_held();
            let held = match values.sums.get(place as usize) {
                Some(&sum) => sum * held_one,
                None => match values.wires.integers(wire)? {
                    Some(small) => {
                        lists
                            .iter_mut()
                            .zip(small.values)
                            .for_each(|(to, it)| to.push_number(it.into()));
                        continue;
                    }
                    None if are_held => *values.wires.scaled(wire)?,
                    None => *values.wires.scaled(wire)? * held_one,
                },
            };
            held.store(&mut lanes);
            lists.iter_mut().zip(lanes).for_each(|(to, it)| to.push_number(it.0));
        }
        let all = lists.into_iter().zip(values.exceptions()?);
        Some(all.map(|(list, exceptions)| list.finish(&exceptions)).collect())
    }
}

/// The shard's variables that are needed.
struct Values<'a, P> {
    shard: &'a Shard,
    wires: Abreast<'a, P>,
    /// Zero, and then the variables that a .wtns file lacks.
    sums: Vec<P>,
    /// Each variable's place among those. It is beyond them for a wire.
    places: Vec<u32>,
    /// The inputs of the latest step.
    row: Vec<P>,
}

impl<'a, P: Packed> Values<'a, P> {
    #[inline(always)]
    fn new(
        Group { shard, witnesses, .. }: &'a Group,
        carried: &[Carried],
        needs: &Needs,
    ) -> Option<Self> {
        let (beyond, mut places) = (shard.first_beyond_witness(), vec![0; shard.variables.len()]);
        places[1..beyond].fill(u32::MAX);
        let needed =
            &needs.positions[needs.positions.partition_point(|&at| (at as usize) < beyond)..];
        let (mut sums, mut lanes) = (Vec::with_capacity(1 + needed.len()), [Fr::ZERO; MAX_LANES]);
        sums.push(P::zero());
        for at in needed.iter().map(|&at| at as usize).filter(|&at| !is_defined_here(shard, at)) {
            for (witness, value) in lanes[..witnesses.len()].iter_mut().enumerate() {
                *value = *carried.get(witness)?.variables.get(&shard.variables[at].address)?;
            }
            places[at] = sums.len() as u32;
            sums.push(P::load(&lanes));
        }
        let row = vec![P::zero(); shard.columns.fixed + shard.columns.cells()];
        let wires = Abreast::new(witnesses, shard.last_variable());
        let mut values = Self { shard, wires, sums, places, row };
        let across = across::programs(shard, &shard.definitions, &needs.steps)?;
        let mut machines = across.machines();
        for (index, &step) in needs.steps.iter().enumerate() {
            let machine = across.run(&mut machines, (index, step.row), values.row_of(step)?);
            for (output, position) in shard.definitions.outputs(shard, step).enumerate() {
                values.places[position] = values.sums.len() as u32;
                values.sums.push(machine.output(output, &values.row));
            }
        }
        Some(values)
    }

    #[inline(always)]
    fn get(&mut self, position: usize) -> Option<P> {
        if let Some(&sum) = self.sums.get(self.places[position] as usize) {
            return Some(sum);
        }
        let (wire, are_held) = (self.shard.variables[position].address, self.wires.are_held());
        Some(match self.wires.integers(wire)? {
            Some(small) => P::from_integers(|lane| small.values[lane].into()),
            None if are_held => *self.wires.scaled(wire)? * P::splat(Fr::new_unchecked(Fr::R2)),
            None => *self.wires.scaled(wire)?,
        })
    }

    #[inline(always)]
    fn row_of(&mut self, step: Step) -> Option<&mut [P]> {
        for (column, &at) in (self.shard.columns.fixed..).zip(self.shard.cells(step.row as usize)) {
            self.row[column] = self.get(at as usize)?;
        }
        Some(&mut self.row)
    }

    /// For each lane, as [`exceptions`](crate::derivation::run::exceptions) gives them.
    #[inline(always)]
    fn exceptions(&mut self) -> Option<[Vec<Fr>; MAX_LANES]> {
        let (shard, mut lanes) = (self.shard, [Fr::ZERO; MAX_LANES]);
        let steps = Vec::from_iter(shard.derivation.divisions());
        let across = across::programs(shard, &shard.derivation, &steps)?;
        let (mut machines, mut all) = (across.machines(), [const { Vec::new() }; MAX_LANES]);
        for (index, step) in steps.into_iter().enumerate() {
            let machine = across.run(&mut machines, (index, step.row), self.row_of(step)?);
            let flat = machine.output(1, &self.row).zeros();
            if flat != 0 {
                self.get(shard.derivation.outputs(shard, step).next()?)?.store(&mut lanes);
                (0..P::LANES)
                    .filter(|it| flat >> it & 1 == 1)
                    .for_each(|it| all[it].push(lanes[it]));
            }
        }
        Some(all)
    }
}
