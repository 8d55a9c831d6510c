//! The prover of `docs/protocol.md`, as plainly as it can be written and sharing nothing with the
//! real one. It knows `τ`, only so that a commitment is one multiplication. It checks nothing, and
//! its steps are apart, so that a forger can come between them.

use std::collections::HashMap;

use ark_ff::{AdditiveGroup, Field};
use shardproof_circuit::{Circuit, Witness};
use shardproof_prover::commitment::stride;
use shardproof_prover::{Scheme, log_rows};
use shardproof_relation::{Entry, limits::MAX_TUPLE};
use shardproof_verifier::opening::{OpeningKey, mix_values};
use shardproof_verifier::{
    Argument, Fr, G1Affine, GateChallenges, Layout, Proof, Stacking, Transcript, VerifyingKey,
    Wiring, eq, interpolate, public_reads,
};

use crate::Case;
use crate::opening::{Secrets, powers};

/// One value for each column.
pub type Row = Vec<Fr>;

/// A statement, and the table that is claimed to satisfy it.
#[derive(Clone)]
pub struct Instance {
    /// Of the circuit.
    pub key: VerifyingKey,
    /// How the witnesses lie.
    pub stacking: Stacking,
    /// The columns of a row.
    pub layout: Layout,
    /// The witnesses' inputs, one after another.
    pub public: Vec<Fr>,
    /// The whole table, in the sum-check's order: a row's lanes, a group's rows, and then the groups.
    pub rows: Vec<Row>,
    /// A forger's additions to what is committed, which the table does not show: the number of a
    /// row among all the key's slots, a column and a value.
    pub hidden: Vec<(usize, usize, Fr)>,
    /// With which it commits and opens.
    pub secrets: Secrets,
}

impl Instance {
    /// Section 3, under the insecure setup of seed 1.
    pub fn new(scheme: Scheme, circuit: &Circuit, witnesses: &[Witness]) -> Self {
        Self::in_one_slot(Secrets::new(scheme, log_rows(circuit)), circuit, witnesses).with_key()
    }

    /// The same for a key with `2^log_slots` slots. It does not check that the key allows the stacking.
    pub fn stacked(
        circuit: &Circuit,
        witnesses: &[Witness],
        log_slots: u8,
        [width, log_lanes]: [u8; 2],
    ) -> Self {
        let stacking = Stacking { witnesses: witnesses.len() as u16, width, log_lanes };
        let (log_rows, log_entries) = (log_rows(circuit), log_rows(circuit) + log_slots);
        let stride = stride(log_entries).min(log_rows);
        let secrets =
            Secrets::Powers(powers::Prover { stride, ..powers::Prover::new(log_entries, None) });
        let slot = |slot: usize| {
            let own = (slot * usize::from(width)..).take(width.into());
            let own = own.map(|at| witnesses[at.min(witnesses.len() - 1)].clone());
            Self::in_one_slot(secrets.clone(), circuit, &Vec::from_iter(own))
        };
        let (first, lanes) = (slot(0), 1 << log_lanes);
        let groups = witnesses.len().div_ceil(usize::from(width) * lanes);
        let blank = vec![Fr::ZERO; first.layout.width()];
        let mut rows = vec![blank; (lanes * groups.next_power_of_two()) << log_rows];
        for number in 0..lanes * groups {
            for (at, row) in slot(number).rows.into_iter().enumerate() {
                rows[number % lanes + lanes * (at + ((number / lanes) << log_rows))] = row;
            }
        }
        for (at, row) in (0u64..).zip(&mut rows) {
            let shift = Fr::from(at >> (log_lanes + log_rows) << 32);
            row[first.layout.addresses()].iter_mut().for_each(|address| *address += shift);
        }
        let public = |it: &Witness| it.public(circuit.public_inputs()).expect("it is whole");
        let public = witnesses.iter().flat_map(public).collect();
        Self { key: VerifyingKey { log_slots, ..first.key }, stacking, public, rows, ..first }
            .with_key()
    }

    fn with_key(self) -> Self {
        let (fixed, opening) = (self.commit(self.layout.key()), self.secrets.key());
        Self { key: VerifyingKey { fixed, opening, ..self.key }, ..self }
    }

    /// Its key has no points yet.
    fn in_one_slot(secrets: Secrets, circuit: &Circuit, witnesses: &[Witness]) -> Self {
        let (log_rows, relation) = (log_rows(circuit), circuit.relation().clone());
        let layout = relation.layout(witnesses.len()).expect("there are not too many witnesses");
        let gates = circuit.read(0..circuit.gates()).expect("the circuit is readable");
        let public =
            |witness: &Witness| witness.public(circuit.public_inputs()).expect("it is whole");
        let mut readers = HashMap::<u32, i64>::new();
        for address in gates.cells().iter().copied().chain(1..=circuit.public_inputs()) {
            *readers.entry(address).or_default() += 1;
        }
        let mut rows = vec![vec![Fr::ZERO; layout.width()]; 1 << log_rows];
        for (row, gate) in rows.iter_mut().zip(gates.iter()) {
            row[layout.fixed()].copy_from_slice(gate.fixed);
            for (j, &address) in gate.cells.iter().enumerate().filter(|cell| *cell.1 != 0) {
                if j < relation.columns().wired {
                    row[layout.addresses()][j] = address.into();
                    row[layout.mults()][j] =
                        readers.remove(&address).map_or(1, |all| 1 - all).into();
                }
                for (l, witness) in witnesses.iter().enumerate() {
                    row[layout.cells(l)][j] = witness.get(address).expect("the witness is whole");
                }
            }
        }
        let key = VerifyingKey {
            log_rows,
            log_slots: 0,
            public_inputs: circuit.public_inputs() as usize,
            insecure: true,
            relation,
            fixed: Vec::new(),
            opening: OpeningKey::Pst(Vec::new()),
        };
        let public = witnesses.iter().flat_map(public).collect();
        let stacking = Stacking::side_by_side(layout);
        Self { key, stacking, layout, public, rows, hidden: Vec::new(), secrets }.counted()
    }

    /// The same under PST, with padding up to `2^log_rows` rows, which is not stored.
    pub fn padded(mut self, log_rows: u8) -> Self {
        (self.secrets, self.key.log_rows) = (Secrets::new(Scheme::Pst, log_rows), log_rows);
        self.with_key()
    }

    /// One witness's selector and tuple of an entry, on one row.
    fn entry(&self, entry: &Entry, row: &Row, witness: usize) -> (Fr, Vec<Fr>) {
        let values = self.key.relation.evaluate(row, &row[self.layout.cells(witness)]);
        let mut tuple: Vec<_> = entry.tuple.iter().map(|&node| values[node]).collect();
        tuple.resize(MAX_TUPLE, Fr::ZERO);
        (values[entry.selector], tuple)
    }

    /// With each read counted on the first row that has its entry, if any does.
    fn counted(mut self) -> Self {
        let Some(table) = self.key.relation.table().cloned() else { return self };
        let mut reads = HashMap::<_, Fr>::new();
        for (row, witness) in
            self.rows.iter().flat_map(|row| (0..self.layout.witnesses()).map(move |l| (row, l)))
        {
            for lookup in self.key.relation.lookups() {
                let (selector, tuple) = self.entry(&lookup.entry, row, witness);
                *reads.entry(tuple).or_default() += selector;
            }
        }
        for row in 0..self.rows.len() {
            let (selector, tuple) = self.entry(&table, &self.rows[row], 0);
            if selector == Fr::ONE {
                self.rows[row][self.layout.counts().start] =
                    reads.remove(&tuple).unwrap_or_default();
            }
        }
        self
    }

    fn helpers(&self, row: &Row, wiring: &Wiring) -> Vec<Fr> {
        let (layout, relation) = (self.layout, &self.key.relation);
        let witnesses = 0..layout.witnesses();
        let cell = |j: usize| {
            let values: Vec<_> = witnesses.clone().map(|l| row[layout.cells(l)][j]).collect();
            let address = wiring.gamma * row[layout.addresses()][j];
            row[layout.mults()][j] / (wiring.beta + mix_values(&values, wiring.delta) + address)
        };
        let fraction = |entry, witness| {
            let (selector, tuple) = self.entry(entry, row, witness);
            selector / (wiring.beta + mix_values(&tuple, wiring.gamma))
        };
        let table = relation.table().map(|table| row[layout.counts().start] * fraction(table, 0));
        let lookups = witnesses
            .clone()
            .flat_map(|l| relation.lookups().iter().map(move |k| fraction(&k.entry, l)));
        layout.groups().map(|group| group.map(cell).sum()).chain(table).chain(lookups).collect()
    }

    fn commit(&self, columns: std::ops::Range<usize>) -> Vec<G1Affine> {
        let rows = self.committed();
        columns.map(|k| self.secrets.commit(&column(&rows, k))).collect()
    }

    /// The table as it is committed: one slot after another, with the key in the first alone.
    fn committed(&self) -> Vec<Row> {
        let (lanes, slot_rows) = (1 << self.stacking.log_lanes, 1 << self.key.log_rows);
        let groups = self.rows.chunks(lanes * slot_rows);
        let slots =
            groups.flat_map(|it| (0..lanes).map(move |lane| it[lane..].iter().step_by(lanes)));
        let mut rows = Vec::from_iter(slots.flatten().cloned());
        rows.iter_mut().skip(slot_rows).for_each(|row| row[self.layout.key()].fill(Fr::ZERO));
        for &(row, column, value) in &self.hidden {
            rows.resize(rows.len().max(row + 1), vec![Fr::ZERO; self.layout.width()]);
            rows[row][column] += value;
        }
        rows
    }

    /// Every step, honestly.
    pub fn prove(self, name: &str) -> Case {
        self.commit_wires().commit_helper().sum_check(|_, _| ()).open(name)
    }

    /// Sends the first message and the rounds over lanes, and fills in the helper columns.
    pub fn commit_wires(self) -> Wired {
        self.fold_lanes(|_, _| ())
    }

    /// The same, where `meddle` sees each round's true values and the verifier's claim before they are sent.
    pub fn fold_lanes(mut self, meddle: impl Fn(&mut [Fr], Fr)) -> Wired {
        let (wires, unfolded) = (self.commit(self.layout.wires()), self.rows.clone());
        let mut transcript = Transcript::new(&self.key, self.stacking, &self.public);
        let (wiring, gates) = transcript.wires(&wires);
        let argument =
            Argument { relation: &self.key.relation, layout: self.layout, wiring, alpha: Fr::ZERO };
        let (mut rounds, mut rho, mut claim) = (Vec::new(), Vec::new(), Fr::ZERO);
        while let Some(GateChallenges { theta, y }) = &gates
            && rho.len() < self.stacking.log_lanes.into()
        {
            let at = |node| {
                let point = [&rho[..], &[Fr::from(node as u64)]].concat();
                let term = |(index, row): (usize, &Row)| {
                    eq(y, &completed(&point, index, y.len())) * argument.parts(row, *theta)[0]
                };
                fold(&self.rows, point[rho.len()]).iter().enumerate().map(term).sum()
            };
            let mut values: Vec<Fr> = (0..self.layout.nodes()).map(at).collect();
            meddle(&mut values, claim);
            let r = transcript.round(&values);
            (claim, self.rows) = (interpolate(&values, r), fold(&self.rows, r));
            rounds.push(values);
            rho.push(r);
        }
        for row in 0..self.rows.len() {
            let helpers = self.helpers(&self.rows[row], &wiring);
            self.rows[row][self.layout.helpers()].copy_from_slice(&helpers);
        }
        Wired { instance: self, transcript, wiring, gates, rho, wires, unfolded, rounds, claim }
    }
}

/// The wires are committed, the lanes are folded, and the helper columns are filled in.
#[derive(Clone)]
pub struct Wired {
    /// With its rows folded, and their helper columns.
    pub instance: Instance,
    /// As it stands after the rounds over lanes.
    pub transcript: Transcript,
    /// The challenges that followed the wires.
    pub wiring: Wiring,
    /// Those of the gates, if there are lanes.
    pub gates: Option<GateChallenges>,
    /// Where the lanes are folded.
    pub rho: Vec<Fr>,
    wires: Vec<G1Affine>,
    unfolded: Vec<Row>,
    rounds: Vec<Vec<Fr>>,
    claim: Fr,
}

impl Wired {
    /// The public inputs' part in the sum of the wiring.
    pub fn reads(&self) -> Fr {
        let Instance { key, stacking, public, .. } = &self.instance;
        public_reads(&self.wiring, *stacking, &self.rho, public, key.public_inputs)
            .expect("no denominator is zero")
    }

    /// With every lane again, and the helpers in each group's first.
    fn unfolded(&self) -> Instance {
        let (mut rows, helpers) = (self.unfolded.clone(), self.instance.layout.helpers());
        for (row, folded) in rows.iter_mut().step_by(1 << self.rho.len()).zip(&self.instance.rows) {
            row[helpers.clone()].copy_from_slice(&folded[helpers.clone()]);
        }
        Instance { rows, ..self.instance.clone() }
    }

    /// Sends the helpers' commitments.
    pub fn commit_helper(mut self) -> Helped {
        let helpers = self.unfolded().commit(self.instance.layout.helpers());
        let (alpha, z) = self.transcript.helpers(&helpers);
        Helped { wired: self, helpers, alpha, z }
    }
}

/// Every column is committed.
#[derive(Clone)]
pub struct Helped {
    /// The phase before.
    pub wired: Wired,
    helpers: Vec<G1Affine>,
    /// Mixes the constraints.
    pub alpha: Fr,
    /// The point at which they are tested.
    pub z: Vec<Fr>,
}

impl Helped {
    /// The sum of the summand with its first variables after the lanes set to `point`.
    pub fn partial_sum(&self, point: &[Fr]) -> Fr {
        let bound = point.iter().fold(self.wired.instance.rows.clone(), |rows, &r| fold(&rows, r));
        let term =
            |(index, row): (usize, &Row)| self.summand(row, &completed(point, index, self.z.len()));
        bound.iter().enumerate().map(term).sum()
    }

    /// The sum-check's polynomial at `point`, given the columns' values there.
    pub fn summand(&self, row: &Row, point: &[Fr]) -> Fr {
        let Some(GateChallenges { theta, y }) = &self.wired.gates else {
            return self.argument().summand(row, eq(&self.z, point));
        };
        let [gates, helpers, balance] = self.argument().parts(row, *theta);
        eq(y, &[&self.wired.rho, point].concat()) * gates + eq(&self.z, point) * helpers + balance
    }

    /// The table's row at `point`, from a proof's values, which have the key as it is in one slot.
    pub fn row(&self, evals: &Row, point: &[Fr]) -> Row {
        let Instance { key, stacking, layout, .. } = &self.wired.instance;
        let (u, mut row) = (&point[key.log_rows.into()..], evals.clone());
        let weight = |group| eq(u, &completed(&[], group, u.len()));
        let live: Fr = (0..stacking.groups()).map(weight).sum();
        let shift: Fr = (0..1 << u.len()).map(|at| weight(at) * Fr::from((at as u64) << 32)).sum();
        row[layout.key()].iter_mut().for_each(|value| *value *= live);
        row[layout.addresses()].iter_mut().for_each(|value| *value += shift);
        row
    }

    fn argument(&self) -> Argument<'_> {
        let Wired { instance: Instance { key, layout, .. }, wiring, .. } = &self.wired;
        Argument { relation: &key.relation, layout: *layout, wiring: *wiring, alpha: self.alpha }
    }

    /// What the verifier takes the sum to be, once the lanes are folded.
    pub fn first_claim(&self) -> Fr {
        self.wired.claim - self.argument().balance_weight() * self.wired.reads()
    }

    /// `meddle` sees each round's true values and the verifier's claim before they are sent.
    pub fn sum_check(mut self, meddle: impl Fn(&mut [Fr], Fr)) -> Summed {
        let (mut rounds, mut point, mut claim) =
            (self.wired.rounds.clone(), Vec::new(), self.first_claim());
        while point.len() < self.z.len() {
            let at = |node| self.partial_sum(&[&point[..], &[Fr::from(node as u64)]].concat());
            let mut values: Vec<_> = (0..self.wired.instance.layout.nodes()).map(at).collect();
            meddle(&mut values, claim);
            let r = self.wired.transcript.round(&values);
            claim = interpolate(&values, r);
            rounds.push(values);
            point.push(r);
        }
        let Instance { key, layout, rows, .. } = &self.wired.instance;
        let mut evals = evaluate(rows, &point);
        evals[layout.key()]
            .copy_from_slice(&evaluate(rows, &point[..key.log_rows.into()])[layout.key()]);
        Summed { helped: self, rounds, point, claim, evals }
    }
}

/// The sum-check is over, and `evals` is about to be sent.
pub struct Summed {
    /// The phase before.
    pub helped: Helped,
    /// The challenges of the rounds after those over lanes.
    pub point: Vec<Fr>,
    /// The verifier's last claim.
    pub claim: Fr,
    /// Every column at that point.
    pub evals: Row,
    rounds: Vec<Vec<Fr>>,
}

impl Summed {
    /// Opens the true columns, whatever `evals` has become.
    pub fn open(self, name: &str) -> Case {
        let Self { helped: Helped { wired, helpers, .. }, rounds, point, evals, .. } = self;
        let (instance, Wired { mut transcript, wires, rho, .. }) = (wired.unfolded(), wired);
        let lambda = transcript.evals(&evals);
        let mixed: Vec<_> =
            instance.committed().iter().map(|row| mix_values(row, lambda)).collect();

        let (r, u) = point.split_at(instance.key.log_rows.into());
        let (origin, mut values) = (|point| eq(point, &[Fr::ZERO; 32]), evals.clone());
        values[instance.layout.key()].iter_mut().for_each(|it| *it *= origin(&rho) * origin(u));
        values[instance.layout.helpers()].iter_mut().for_each(|it| *it *= origin(&rho));
        let (point, value) = ([r, &rho, u].concat(), mix_values(&values, lambda));
        let opening = instance.secrets.open(transcript, &mixed, &point, value);
        let header = (instance.key.log_slots > 0).then_some(instance.stacking);
        let proof = Proof { header, wires, helpers, rounds, evals, opening };
        Case::new(name, &instance.key, &instance.public, &proof)
    }
}

/// `point`, and then the bits of `index`, up to so many coordinates.
pub(crate) fn completed(point: &[Fr], index: usize, length: usize) -> Vec<Fr> {
    let bits = (0..length - point.len()).map(|bit| Fr::from(index >> bit & 1 == 1));
    point.iter().copied().chain(bits).collect()
}

fn fold(rows: &[Row], r: Fr) -> Vec<Row> {
    let folded = |pair: &[Row], k: usize| {
        pair[0][k] + r * (pair.get(1).map_or(Fr::ZERO, |high| high[k]) - pair[0][k])
    };
    rows.chunks(2).map(|pair| (0..pair[0].len()).map(|k| folded(pair, k)).collect()).collect()
}

fn evaluate(rows: &[Row], point: &[Fr]) -> Row {
    point.iter().fold(rows.to_vec(), |rows, &r| fold(&rows, r)).swap_remove(0)
}

fn column(rows: &[Row], k: usize) -> Vec<Fr> {
    rows.iter().map(|row| row[k]).collect()
}
