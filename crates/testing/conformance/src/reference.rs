//! The prover of `docs/protocol.md`, as plainly as it can be written and sharing nothing with the
//! real one. It knows `τ`, only so that a commitment is one multiplication. It checks nothing, and
//! its steps are apart, so that a forger can come between them.

use std::collections::HashMap;

use ark_ff::{AdditiveGroup, Field};
use shardproof_circuit::{Circuit, Witness};
use shardproof_prover::{Scheme, log_rows};
use shardproof_relation::{Entry, limits::MAX_TUPLE};
use shardproof_verifier::opening::mix_values;
use shardproof_verifier::{
    Argument, Fr, G1Affine, Layout, Proof, Transcript, VerifyingKey, Wiring, eq, interpolate,
    public_reads,
};

use crate::Case;
use crate::opening::Secrets;

/// One value for each column.
pub type Row = Vec<Fr>;

/// A statement, and the table that is claimed to satisfy it.
#[derive(Clone)]
pub struct Instance {
    /// Of the circuit.
    pub key: VerifyingKey,
    /// The columns of a row.
    pub layout: Layout,
    /// The witnesses' inputs, one after another.
    pub public: Vec<Fr>,
    /// The whole table.
    pub rows: Vec<Row>,
    /// With which it commits and opens.
    pub secrets: Secrets,
}

impl Instance {
    /// Section 3, under the insecure setup of seed 1.
    pub fn new(scheme: Scheme, circuit: &Circuit, witnesses: &[Witness]) -> Self {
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
        let secrets = Secrets::new(scheme, log_rows);
        let key = VerifyingKey {
            log_rows,
            public_inputs: circuit.public_inputs() as usize,
            insecure: true,
            relation,
            fixed: layout.key().map(|k| secrets.commit(&column(&rows, k))).collect(),
            opening: secrets.key(),
        };
        let public = witnesses.iter().flat_map(public).collect();
        Self { key, layout, public, rows, secrets }.counted()
    }

    /// The same under PST, with padding up to `2^log_rows` rows, which is not stored.
    pub fn padded(mut self, log_rows: u8) -> Self {
        self.secrets = Secrets::new(Scheme::Pst, log_rows);
        let (fixed, opening) = (self.commit(self.layout.key()), self.secrets.key());
        Self { key: VerifyingKey { log_rows, fixed, opening, ..self.key }, ..self }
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
        columns.map(|k| self.secrets.commit(&column(&self.rows, k))).collect()
    }

    /// Every step, honestly.
    pub fn prove(self, name: &str) -> Case {
        self.commit_wires().commit_helper().sum_check(|_, _| ()).open(name)
    }

    /// Sends the first message, and fills in the helper columns.
    pub fn commit_wires(mut self) -> Wired {
        let wires = self.commit(self.layout.wires());
        let mut transcript = Transcript::new(&self.key, self.layout.witnesses(), &self.public);
        let wiring = transcript.wires(&wires);
        for row in 0..self.rows.len() {
            let helpers = self.helpers(&self.rows[row], &wiring);
            self.rows[row][self.layout.helpers()].copy_from_slice(&helpers);
        }
        Wired { instance: self, transcript, wires, wiring }
    }
}

/// The wires are committed, and the helper columns are filled in.
#[derive(Clone)]
pub struct Wired {
    /// With its helper columns.
    pub instance: Instance,
    /// As it stands after the wires.
    pub transcript: Transcript,
    /// The challenges that followed them.
    pub wiring: Wiring,
    wires: Vec<G1Affine>,
}

impl Wired {
    /// The public inputs' part in the sum of the wiring.
    pub fn reads(&self) -> Fr {
        public_reads(&self.wiring, &self.instance.public, self.instance.key.public_inputs)
            .expect("no denominator is zero")
    }

    /// Sends the second message.
    pub fn commit_helper(mut self) -> Helped {
        let helpers = self.instance.commit(self.instance.layout.helpers());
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
    alpha: Fr,
    z: Vec<Fr>,
}

impl Helped {
    /// The sum of the summand with its first variables set to `point`.
    pub fn partial_sum(&self, point: &[Fr]) -> Fr {
        let bound = point.iter().fold(self.wired.instance.rows.clone(), |rows, &r| fold(&rows, r));
        let term = |(index, row): (usize, &Row)| {
            let bits = (0..self.z.len() - point.len()).map(|bit| Fr::from(index >> bit & 1 == 1));
            self.summand(row, &point.iter().copied().chain(bits).collect::<Vec<_>>())
        };
        bound.iter().enumerate().map(term).sum()
    }

    /// The sum-check's polynomial at `point`, given the columns' values there.
    pub fn summand(&self, row: &Row, point: &[Fr]) -> Fr {
        self.argument().summand(row, eq(&self.z, point))
    }

    fn argument(&self) -> Argument<'_> {
        let Wired { instance: Instance { key, layout, .. }, wiring, .. } = &self.wired;
        Argument { relation: &key.relation, layout: *layout, wiring: *wiring, alpha: self.alpha }
    }

    /// What the verifier takes the whole sum to be.
    pub fn first_claim(&self) -> Fr {
        -self.argument().balance_weight() * self.wired.reads()
    }

    /// `meddle` sees each round's true values and the verifier's claim before they are sent.
    pub fn sum_check(mut self, meddle: impl Fn(&mut [Fr], Fr)) -> Summed {
        let (mut rounds, mut point, mut claim) = (Vec::new(), Vec::new(), self.first_claim());
        while point.len() < self.z.len() {
            let at = |node| self.partial_sum(&[&point[..], &[Fr::from(node as u64)]].concat());
            let mut values: Vec<_> = (0..self.wired.instance.layout.nodes()).map(at).collect();
            meddle(&mut values, claim);
            let r = self.wired.transcript.round(&values);
            claim = interpolate(&values, r);
            rounds.push(values);
            point.push(r);
        }
        let evals = evaluate(&self.wired.instance.rows, &point);
        Summed { helped: self, rounds, point, claim, evals }
    }
}

/// The sum-check is over, and `evals` is about to be sent.
pub struct Summed {
    /// The phase before.
    pub helped: Helped,
    /// The challenges of the rounds.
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
        let Wired { instance, mut transcript, wires, .. } = wired;
        let lambda = transcript.evals(&evals);
        let mixed: Vec<_> = instance.rows.iter().map(|row| mix_values(row, lambda)).collect();
        let opening = instance.secrets.open(transcript, &mixed, &point, mix_values(&evals, lambda));
        let proof = Proof { wires, helpers, rounds, evals, opening };
        Case::new(name, &instance.key, &instance.public, &proof)
    }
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
