//! The conversion against the meaning of R1CS, on files made here, honest and hostile.

mod common;
mod quintic;

use std::collections::BTreeMap;

use ark_bn254::Fr;
use ark_ff::{BigInteger, PrimeField};
use common::failing_gate;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shardproof_circuit::{Circuit, Copies, Error, R1csChoice, R1csLayout, Witness};
use shardproof_laws::never_panics;
use shardproof_laws::proptest::{array::uniform, collection::vec, prelude::*};

type Side = Vec<(u32, i64)>;

struct R1cs {
    wires: u32,
    public: u32,
    constraints: Vec<[Side; 3]>,
}

/// Where the header's fields are in [`R1cs::to_bytes`].
const MODULUS_AT: usize = 28;
const WIRES_AT: usize = 60;
const OUTPUTS_AT: usize = 64;
const CONSTRAINTS_AT: usize = 84;
const FIRST_TERM_COUNT_AT: usize = 100;

fn section(kind: u32, content: &[u8]) -> Vec<u8> {
    [&kind.to_le_bytes()[..], &(content.len() as u64).to_le_bytes(), content].concat()
}

impl R1cs {
    /// The terms of one wire are added up, as circom does.
    fn to_bytes(&self) -> Vec<u8> {
        let merged = |side: &Side| {
            let mut sums = BTreeMap::new();
            side.iter().for_each(|&(wire, k)| *sums.entry(wire).or_default() += k);
            Side::from_iter(sums.into_iter().rev())
        };
        let constraints = self.constraints.iter().map(|it| it.each_ref().map(merged)).collect();
        Self { constraints, ..*self }.term_by_term()
    }

    fn term_by_term(&self) -> Vec<u8> {
        let counts = [self.wires, self.public, 0, 0, self.wires, 0, self.constraints.len() as u32];
        let (size, counts) = (32u32.to_le_bytes(), counts.map(u32::to_le_bytes));
        let header = [&size[..], &Fr::MODULUS.to_bytes_le(), counts.as_flattened()].concat();
        let mut body = Vec::new();
        for side in self.constraints.iter().flatten() {
            body.extend((side.len() as u32).to_le_bytes());
            for &(wire, coefficient) in side {
                body.extend(wire.to_le_bytes());
                body.extend(Fr::from(coefficient).into_bigint().to_bytes_le());
            }
        }
        let labels = vec![0; 8 * self.wires as usize];
        let preamble = b"r1cs\x01\0\0\0\x03\0\0\0".to_vec();
        [preamble, section(1, &header), section(2, &body), section(3, &labels)].concat()
    }

    /// But the quintic one, which has tests of its own.
    fn in_every_layout(&self) -> impl Iterator<Item = Circuit> {
        R1csLayout::ROW_BY_ROW
            .into_iter()
            .map(|it| Circuit::from_r1cs_in(&self.to_bytes(), it).unwrap())
    }

    /// Those in which a row comes from one constraint.
    fn in_simple_layouts(&self) -> impl Iterator<Item = Circuit> {
        self.in_every_layout().filter(|circuit| circuit.relation().gates().len() == 1)
    }

    fn convert(&self) -> Circuit {
        Circuit::from_r1cs(&self.to_bytes()).unwrap()
    }

    /// `values` start with the constant.
    fn failing_constraint(&self, values: &[i64]) -> Option<u32> {
        let value = |side: &Side| side.iter().map(|&(w, k)| k * values[w as usize]).sum::<i64>();
        let fails = |[a, b, c]: &[Side; 3]| value(a) * value(b) != value(c);
        self.constraints.iter().position(fails).map(|number| number as u32)
    }
}

fn blamed_constraint(circuit: &Circuit, values: &[i64]) -> Option<u32> {
    let values: Vec<_> = values[1..].iter().map(|&value| Fr::from(value)).collect();
    let gate = failing_gate(circuit, &Witness::from_values(&values))?;
    Some(circuit.source_constraint(gate, 0).unwrap().expect("a gate that fails has a source"))
}

/// Few wires and small numbers make every coincidence common: empty sides, constants, zero
/// coefficients, repeated and cancelling terms, equal factors, and witnesses that satisfy.
#[test]
fn the_gates_accept_exactly_what_the_constraints_accept() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut below = |bound: u32| rng.next_u32() % bound;
    let (mut accepted, mut rejected) = (0, 0);
    for _ in 0..600 {
        let mut constraints: Vec<[Side; 3]> = Vec::new();
        for _ in 0..=below(3) {
            let [a, b, c] = std::array::from_fn(|_| -> Side {
                (0..below(6)).map(|_| (below(5), i64::from(below(5)) - 2)).collect()
            });
            let b = match (below(4), constraints.last()) {
                (0, _) => a.clone(),
                (1, Some([earlier, ..])) => earlier.clone(),
                _ => b,
            };
            constraints.push([a, b, c]);
        }
        let r1cs = R1cs { wires: 5, public: below(5), constraints };
        let circuits: Vec<_> = r1cs.in_simple_layouts().collect();
        for digits in 0..81 {
            let [a, b, c, d] = [1, 3, 9, 27].map(|place| digits / place % 3 - 1);
            let expected = r1cs.failing_constraint(&[1, a, b, c, d]);
            for circuit in &circuits {
                assert_eq!(blamed_constraint(circuit, &[1, a, b, c, d]), expected);
            }
            *if expected.is_none() { &mut accepted } else { &mut rejected } += 1;
        }
    }
    assert!(accepted > 2000 && rejected > 2000, "{accepted} accepted, {rejected} rejected");
}

/// Sides of every length around a row's, so that each spills over in every way.
#[test]
fn long_sides_are_split_without_losing_a_term() {
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    let mut below = |bound: u32| rng.next_u32() % bound;
    for lengths in 0..11 * 11 * 11 {
        let mut values: Vec<i64> = (0..40).map(|_| i64::from(below(99)) + 1).collect();
        values[0] = 1;
        let [a, b, mut c] = [1, 11, 121].map(|place| -> Side {
            (0..lengths / place % 11).map(|_| (below(40), i64::from(below(9)) - 4)).collect()
        });
        let value = |side: &Side| side.iter().map(|&(w, k)| k * values[w as usize]).sum::<i64>();
        c.push((0, value(&a) * value(&b) - value(&c)));
        let constraints = vec![[a.clone(), b.clone(), c.clone()], [b, a, c]];
        let r1cs = R1cs { wires: 40, public: 1, constraints };
        for circuit in r1cs.in_simple_layouts() {
            circuit.check_gates().unwrap();
            assert_eq!(blamed_constraint(&circuit, &values), None);
            let mut changed = values.clone();
            changed[1 + below(39) as usize] += 1;
            assert_eq!(blamed_constraint(&circuit, &changed), r1cs.failing_constraint(&changed));
        }
    }
}

/// For each constraint, whether all its rows hold. A forger owns the unused cells and every variable
/// beyond the witness, so this also shows that the first row of each such variable forces its value.
fn rows_that_hold(circuit: &Circuit, values: &[i64], constraints: usize) -> Vec<bool> {
    let mut values: Vec<_> = values.iter().map(|&value| Some(Fr::from(value))).collect();
    values.resize(circuit.variables() as usize, None);
    let (relation, mut junk, mut holds) =
        (circuit.relation(), Fr::from(3), vec![true; constraints]);
    let (rows, sources) =
        (circuit.read(0..u64::MAX).unwrap(), circuit.source_constraints(0..u64::MAX).unwrap());
    for (row, sources) in rows.iter().zip(sources.chunks(relation.gates().len())) {
        let mut gates = |values: &[Option<Fr>]| {
            junk = junk * junk + Fr::from(1);
            let cell =
                |&at: &u32| if at == 0 { junk } else { values[at as usize].expect("one is new") };
            let all = relation.evaluate(row.fixed, &Vec::from_iter(row.cells.iter().map(cell)));
            Vec::from_iter(relation.gates().iter().map(|gate| all[gate.polynomial]))
        };
        if let Some(new) = row.cells.iter().map(|&at| at as usize).find(|&at| values[at].is_none())
        {
            let [p, q, r] = [0, 1, 2].map(|guess| {
                values[new] = Some(Fr::from(guess));
                gates(&values)[0]
            });
            assert!(p != q && p + r == q + q, "variable {new} is not forced");
            values[new] = Some(p / (p - q));
        }
        for (&source, value) in sources.iter().zip(gates(&values)) {
            holds[source as usize] &= value == Fr::from(0);
        }
    }
    holds
}

/// Sides often come again, negated or with another constant. In every other system, most constraints
/// say that a wire is a bit, or something close to that. A few systems are large enough to be
/// reordered, and for remembered sums to be forgotten.
#[test]
fn each_constraint_holds_exactly_when_its_rows_do_whatever_a_forger_adds() {
    let mut rng = ChaCha8Rng::seed_from_u64(3);
    let mut below = |bound: u32| rng.next_u32() % bound;
    for trial in 0..1500 {
        let (wires, count) = match trial {
            5 | 11 => (40, 30_000),
            23 => (30_000, 30_000),
            _ => ([2, 3, 4, 6, 12, 40][trial % 6], 1 + below(30)),
        };
        let mut values: Vec<_> = (0..wires).map(|_| i64::from(below(5)) - 2).collect();
        values[0] = 1;
        let at = |side: &Side, values: &[i64]| {
            side.iter().map(|&(w, k)| k * values[w as usize]).sum::<i64>()
        };
        let (mut sides, mut constraints) = (vec![Side::new()], Vec::new());
        for _ in 0..count {
            if trial / 6 % 2 == 1 && below(4) > 0 {
                let (bit, k, other) = (below(wires), i64::from(below(5)) - 2, below(wires));
                constraints.push(match below(8) {
                    0 => [vec![(bit, 1)], vec![(bit, 1), (0, k)], vec![]],
                    1 => [vec![(bit, 1)], vec![(other, 1), (0, -1)], vec![]],
                    2 => {
                        [vec![(bit, k)], vec![(bit, 1)], vec![(bit, k), (0, i64::from(other % 2))]]
                    }
                    _ => [vec![(bit, k), (0, -k)], vec![(bit, 3)], vec![]],
                });
                continue;
            }
            let [a, b, mut c] = [(); 3].map(|()| {
                let earlier =
                    sides[sides.len() - 1 - below(sides.len().min(20) as u32) as usize].clone();
                let length = [0, 1, 1, 2, 3, 4, 5, 6, 9, 20][below(10) as usize];
                sides.push(match below(12) {
                    0 | 1 => earlier,
                    2 => [earlier, vec![(0, 2)]].concat(),
                    3 => earlier.into_iter().map(|(wire, k)| (wire, -k)).collect(),
                    _ => (0..length).map(|_| (below(wires), i64::from(below(7)) - 3)).collect(),
                });
                sides[sides.len() - 1].clone()
            });
            c.push((
                0,
                at(&a, &values) * at(&b, &values) - at(&c, &values) + i64::from(below(30) == 0),
            ));
            constraints.push([a, b, c]);
        }
        let r1cs = R1cs { wires, public: below(wires.min(5)), constraints };
        for circuit in r1cs.in_every_layout() {
            circuit.check_gates().unwrap();
            for change in 0..3 {
                let mut values = values.clone();
                values[1 + below(wires - 1) as usize] += change;
                let holds =
                    |[a, b, c]: &[Side; 3]| at(a, &values) * at(b, &values) == at(c, &values);
                let expected: Vec<_> = r1cs.constraints.iter().map(holds).collect();
                assert!(
                    rows_that_hold(&circuit, &values, count as usize) == expected,
                    "trial {trial}"
                );
            }
        }
    }
}

#[test]
fn the_bits_of_a_range_check_take_no_rows_and_bits_in_no_sum_take_one_for_four() {
    let bit = |wire| [vec![(wire, 1)], vec![(wire, 1), (0, -1)], vec![]];
    let sum = [vec![], vec![], (0..32).map(|i| (2 + i, 1 << i)).chain([(1, -1)]).collect()];
    let rows = |constraints| {
        let r1cs = R1cs { wires: 34, public: 0, constraints };
        Vec::from_iter(r1cs.in_every_layout().map(|circuit| circuit.gates()))
    };
    assert_eq!(rows((2..34).map(bit).chain([sum]).collect()), [63, 40, 8]);
    assert_eq!(rows((2..32).map(bit).collect()), [30, 30, 8]);
}

#[test]
fn only_a_large_circuit_of_long_sums_gets_wide_rows() {
    let cells = |terms: u32, copies: usize| {
        let constraint =
            [vec![(1, 1)], vec![(2, 1)], (3..3 + terms).map(|wire| (wire, 1)).collect()];
        let r1cs = R1cs { wires: 20, public: 0, constraints: vec![constraint; copies] };
        r1cs.convert().relation().columns().wired
    };
    assert_eq!([cells(1, 40_000), cells(4, 1_000), cells(4, 10_000)], [3, 3, 6]);
}

/// A wider row saves three fifths of these rows, which pays for its gas with one witness and not with 64.
#[test]
fn the_usual_number_of_witnesses_can_change_the_layout() {
    let sum = |terms: u32| [vec![], vec![], (1..=terms).map(|wire| (wire, 1)).collect()];
    let constraints = (0..20_000).map(|at| sum(4 + at % 2)).collect();
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, R1cs { wires: 9, public: 0, constraints }.to_bytes()).unwrap();
    let cells = |witnesses| {
        let circuit = Circuit::open_with(&file, R1csChoice::Cheapest { witnesses }).unwrap();
        circuit.relation().columns().wired
    };
    assert_eq!([1, 64].map(cells), [6, 3]);
}

#[test]
fn a_huge_combination_costs_a_gate_for_every_term_or_every_four() {
    let terms = 100_000;
    let sum: Side = (2..terms + 2).map(|wire| (wire, 3)).collect();
    let square = [sum.clone(), sum, vec![(1, 1)]];
    let nothing = [vec![], vec![], vec![]];
    let r1cs = R1cs { wires: terms + 2, public: 1, constraints: vec![nothing, square] };
    for (circuit, gates) in r1cs.in_simple_layouts().zip([terms, terms / 4 + 1]) {
        assert_eq!(circuit.gates(), gates.into());
        let mut values = vec![1; terms as usize + 2];
        assert_eq!(blamed_constraint(&circuit, &values), Some(1));
        values[1] = (3 * i64::from(terms)).pow(2);
        assert_eq!(blamed_constraint(&circuit, &values), None);
    }
}

#[test]
fn unused_public_inputs_get_cells_and_an_empty_system_gets_a_gate() {
    for (public, gates) in [(0, 1), (3, 1), (7, 3)] {
        let circuit = R1cs { wires: 9, public, constraints: vec![] }.convert();
        assert_eq!((circuit.public_inputs(), circuit.gates()), (public, gates));
        assert_eq!(circuit.source_constraint(0, 0).unwrap(), None);
        assert_eq!(blamed_constraint(&circuit, &[1; 9]), None);
    }
}

fn sample() -> Vec<u8> {
    let product = [vec![(1, 2), (2, 3)], vec![(0, 1), (3, -1)], vec![(4, 5)]];
    R1cs { wires: 5, public: 1, constraints: vec![product.clone(), product] }.to_bytes()
}

fn refusal(bytes: &[u8]) -> String {
    match Circuit::from_r1cs(bytes) {
        Err(Error::Malformed(reason)) => reason,
        other => panic!("not refused as malformed: {other:?}"),
    }
}

/// snarkjs shows the second constraint as `w₂·w₂ = w₁`. With the terms added up, it says nothing.
#[test]
fn a_wire_that_is_twice_in_one_side_is_refused() {
    let hidden = [vec![(2, -1), (2, 1)], vec![(2, 1)], vec![(1, -1), (1, 1)]];
    let constant = [vec![], vec![], vec![(0, -1), (1, 1), (0, 1)]];
    for (constraint, wire) in [(hidden, 2), (constant, 0)] {
        let r1cs = R1cs { wires: 3, public: 1, constraints: vec![<_>::default(), constraint] };
        let reason = refusal(&r1cs.term_by_term());
        assert!(reason.contains(&format!("constraint 1 has wire {wire} twice")), "{reason}");
    }
}

#[test]
fn lying_headers_are_refused() {
    for (at, lie, reason) in [
        (4, 2, "version"),
        (8, u32::MAX, "cut off"),
        (8, 2, "bytes after"),
        (MODULUS_AT, 7, "another field"),
        (WIRES_AT, u32::MAX, "wires"),
        (WIRES_AT, 4, "wires"),
        (OUTPUTS_AT, 5, "public values"),
        (OUTPUTS_AT + 4, u32::MAX, "public values"),
        (CONSTRAINTS_AT, 1, "more than the 1"),
        (CONSTRAINTS_AT, u32::MAX, "constraint 2"),
        (FIRST_TERM_COUNT_AT, u32::MAX, "constraint 0"),
        (FIRST_TERM_COUNT_AT + 4, 5, "no wire 5"),
        (FIRST_TERM_COUNT_AT + 36, u32::MAX, "modulus"),
    ] {
        let mut bytes = sample();
        bytes[at..at + 4].copy_from_slice(&lie.to_le_bytes());
        assert!(refusal(&bytes).contains(reason), "{lie} at {at}: {}", refusal(&bytes));
    }
}

#[test]
fn another_prime_or_kind_of_file_is_named() {
    let mut bytes = sample();
    bytes[MODULUS_AT + 24..][..8].copy_from_slice(&0x73ed_a753_299d_7d48u64.to_le_bytes());
    assert!(refusal(&bytes).contains("BLS12-381"), "{}", refusal(&bytes));
    assert!(refusal(b"\x1f\x8b\x08").contains("gzip") && refusal(b"").contains("empty"));
}

#[test]
fn only_sections_that_carry_no_constraints_are_skipped() {
    let with_count = |kind, count| {
        let mut bytes = [sample(), section(kind, &[count, 0, 0, 0])].concat();
        bytes[8] += 1;
        bytes
    };
    let with_section = |kind| with_count(kind, 1);
    // circom 2.0.6 writes the sections of custom gates even if there are none.
    assert!([4, 5].iter().all(|&kind| Circuit::from_r1cs(&with_count(kind, 0)).is_ok()));
    assert!(refusal(&with_section(5)).contains("custom gates"));
    assert!(refusal(&with_section(2)).contains("two sections"));
    assert!(refusal(&with_section(4)).contains("custom gates"));
    assert!(Circuit::from_r1cs(&with_section(99)).is_ok());
}

#[test]
fn no_cut_is_accepted_and_no_changed_byte_panics() {
    let bytes = sample();
    for at in 0..bytes.len() {
        refusal(&bytes[..at]);
        for flip in [1, 0x80, 0xff] {
            let mut changed = bytes.clone();
            changed[at] ^= flip;
            if let Ok(circuit) = Circuit::from_r1cs(&changed) {
                blamed_constraint(&circuit, &[1; 5]);
            }
        }
    }
}

#[test]
fn a_damaged_file_is_refused_or_converts_to_gates_that_can_be_read() {
    let files = (1..8u32).prop_flat_map(|wires| {
        let constraints = vec(uniform(vec((0..wires, -2..3i64), 0..5)), 0..5);
        (0..wires, constraints)
            .prop_map(move |(public, constraints)| R1cs { wires, public, constraints }.to_bytes())
    });
    never_panics(files, |bytes| {
        Circuit::from_r1cs(bytes).map(|circuit| circuit.check_gates().unwrap()).is_ok()
    });
}

#[test]
fn each_copy_checks_its_own_witness() {
    let square = [vec![(2, 1)], vec![(2, 1)], vec![(1, 1), (0, -1)]];
    let one = R1cs { wires: 3, public: 1, constraints: vec![square] };
    let (folder, copies) = (tempfile::tempdir().unwrap(), Copies::new(&one.to_bytes(), 3).unwrap());
    let [r1cs, wtns] = ["r1cs", "wtns"].map(|name| folder.path().join(name));
    copies.write_r1cs(&r1cs).unwrap();
    let circuit = Circuit::open(r1cs).unwrap();
    let pool =
        [[5, 2], [10, 3], [17, 4], [5, 3]].map(|own| Witness::from_values(&own.map(Fr::from)));
    let blamed = |places: [usize; 3]| {
        let mut places = places.into_iter();
        let whole = copies.write_witness(77, || &pool[places.next().unwrap()], &wtns).unwrap();
        assert_eq!(whole.public(circuit.public_inputs()).unwrap(), [5, 77].map(Fr::from));
        failing_gate(&circuit, &whole).and_then(|gate| circuit.source_constraint(gate, 0).unwrap())
    };
    let blamed = [[0, 1, 2], [3, 1, 2], [0, 3, 2], [0, 1, 3]].map(blamed);
    assert_eq!(blamed, [None, Some(0), Some(1), Some(2)]);
}
