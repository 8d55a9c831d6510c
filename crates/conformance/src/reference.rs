//! The prover of `docs/protocol.md`, as plainly as it can be written and sharing nothing with the
//! real one. It knows `τ`, only so that a commitment is one multiplication. It checks nothing, and
//! its steps are apart, so that a forger can come between them.

use std::array;
use std::collections::HashMap;

use ark_ff::Field;
use shardproof_circuit::{Circuit, Witness};
use shardproof_prover::{Scheme, log_rows};
use shardproof_verifier::opening::mix_values;
use shardproof_verifier::{
    COLUMNS, FIXED, Fr, G1Affine, NODES, Proof, Transcript, VerifyingKey, Wiring, eq, interpolate,
    public_reads, summand,
};

use crate::Case;
use crate::opening::Secrets;

pub type Row = [Fr; COLUMNS];

/// Where groups of columns start in a [`Row`].
pub const ADDR: usize = 5;
pub const MULT: usize = 8;
pub const WIRE: usize = FIXED;
pub const HELPER: usize = COLUMNS - 1;

/// A statement, and the table that is claimed to satisfy it.
#[derive(Clone)]
pub struct Instance {
    pub key: VerifyingKey,
    pub public: Vec<Fr>,
    pub rows: Vec<Row>,
    pub secrets: Secrets,
}

impl Instance {
    /// Section 3, under the insecure setup of seed 1.
    pub fn new(scheme: Scheme, (circuit, witness): &(Circuit, Witness)) -> Self {
        let log_rows = log_rows(circuit);
        let rows = circuit.read(0..circuit.gates()).expect("the circuit is readable");
        let gates = shardproof_circuit::Gate::all_of(&rows).expect("the circuit is plain");
        let public = witness.public(circuit.public_inputs()).expect("the witness is whole");
        let mut readers = HashMap::<u32, i64>::new();
        let cells = gates.iter().flat_map(|gate| gate.cells);
        for address in cells.chain(1..=circuit.public_inputs()) {
            *readers.entry(address).or_default() += 1;
        }
        let mut rows = vec![Row::default(); 1 << log_rows];
        for (index, gate) in gates.iter().enumerate() {
            let row = &mut rows[index];
            row[..ADDR].copy_from_slice(&gate.selectors);
            for (j, &address) in gate.cells.iter().enumerate().filter(|cell| *cell.1 != 0) {
                row[ADDR + j] = address.into();
                row[MULT + j] = readers.remove(&address).map_or(1, |all| 1 - all).into();
                row[WIRE + j] = witness.get(address).expect("the witness is whole");
            }
        }
        let secrets = Secrets::new(scheme, log_rows);
        let key = VerifyingKey {
            log_rows,
            public_inputs: public.len(),
            insecure: true,
            fixed: array::from_fn(|k| secrets.commit(&column(&rows, k))),
            opening: secrets.key(),
        };
        Self { key, public, rows, secrets }
    }

    /// Every step, honestly.
    pub fn prove(self, name: &str) -> Case {
        self.commit_wires().commit_helper().sum_check(|_, _| ()).open(name)
    }

    pub fn commit_wires(mut self) -> Wired {
        let wires = array::from_fn(|j| self.secrets.commit(&column(&self.rows, WIRE + j)));
        let mut transcript = Transcript::new(&self.key, &self.public);
        let wiring = transcript.wires(&wires);
        for row in &mut self.rows {
            let fraction = |j| row[MULT + j] / wiring.denominator(row[WIRE + j], row[ADDR + j]);
            row[HELPER] = (0..3).map(fraction).sum();
        }
        Wired { instance: self, transcript, wires, wiring }
    }
}

/// The wires are committed, and the helper column is filled in.
#[derive(Clone)]
pub struct Wired {
    pub instance: Instance,
    pub transcript: Transcript,
    pub wiring: Wiring,
    wires: [G1Affine; 3],
}

impl Wired {
    pub fn reads(&self) -> Fr {
        public_reads(&self.wiring, &self.instance.public).expect("no denominator is zero")
    }

    pub fn commit_helper(mut self) -> Helped {
        let helper = self.instance.secrets.commit(&column(&self.instance.rows, HELPER));
        let (alpha, z) = self.transcript.helper(&helper);
        Helped { wired: self, helper, alpha, z }
    }
}

/// Every column is committed.
#[derive(Clone)]
pub struct Helped {
    pub wired: Wired,
    helper: G1Affine,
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

    pub fn summand(&self, row: &Row, point: &[Fr]) -> Fr {
        summand(row, eq(&self.z, point), &self.wired.wiring, self.alpha)
    }

    /// What the verifier takes the whole sum to be.
    pub fn first_claim(&self) -> Fr {
        -self.alpha.square() * self.wired.reads()
    }

    /// `meddle` sees each round's true values and the verifier's claim before they are sent.
    pub fn sum_check(mut self, meddle: impl Fn(&mut [Fr; NODES], Fr)) -> Summed {
        let (mut rounds, mut point, mut claim) = (Vec::new(), Vec::new(), self.first_claim());
        while point.len() < self.z.len() {
            let at = |node| self.partial_sum(&[&point[..], &[Fr::from(node as u64)]].concat());
            let mut values = array::from_fn(at);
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
    pub helped: Helped,
    pub point: Vec<Fr>,
    /// The verifier's last claim.
    pub claim: Fr,
    pub evals: Row,
    rounds: Vec<[Fr; NODES]>,
}

impl Summed {
    /// Opens the true columns, whatever `evals` has become.
    pub fn open(self, name: &str) -> Case {
        let Self { helped: Helped { wired, helper, .. }, rounds, point, evals, .. } = self;
        let Wired { instance, mut transcript, wires, .. } = wired;
        let lambda = transcript.evals(&evals);
        let mixed: Vec<_> = instance.rows.iter().map(|row| mix_values(row, lambda)).collect();
        let opening = instance.secrets.open(transcript, &mixed, &point, mix_values(&evals, lambda));
        let proof = Proof { wires, helper, rounds, evals, opening };
        Case::new(name, &instance.key, &instance.public, &proof)
    }
}

fn fold(rows: &[Row], r: Fr) -> Vec<Row> {
    let pairs = rows.as_chunks().0.iter();
    pairs.map(|[low, high]| array::from_fn(|k| low[k] + r * (high[k] - low[k]))).collect()
}

fn evaluate(rows: &[Row], point: &[Fr]) -> Row {
    point.iter().fold(rows.to_vec(), |rows, &r| fold(&rows, r))[0]
}

fn column(rows: &[Row], k: usize) -> Vec<Fr> {
    rows.iter().map(|row| row[k]).collect()
}
