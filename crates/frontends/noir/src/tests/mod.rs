//! For each opcode, the constraints accept what Noir's solver accepts, and a forger finds nothing else.
//! `SHARDPROOF_ROUNDS=50` runs so many times as many programs.

mod drawn;
mod edges;
mod forger;
mod maps;
mod refusals;
mod sorting;

use std::io::Cursor;

use acvm::FieldElement;
use acvm::acir::{circuit, native_types::Witness};
use ark_bn254::Fr;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shardproof_circuit::{Circuit, R1csLayout};
use shardproof_digest::Digest;

use self::drawn::{Draft, Kind, PARAMETERS};
use self::forger::Constraints;
use crate::{Error, Form, Program, Result, lowering::Function};

const SMALL: [Kind; 6] = [
    Draft::arithmetic,
    Draft::range,
    Draft::logic,
    Draft::small_memory,
    Draft::curve_sum,
    Draft::poseidon2,
];

fn program(functions: Vec<Function>) -> Result<Program> {
    let acir = circuit::Program { functions, unconstrained_functions: Vec::new() };
    Program::new(acir, Default::default(), Default::default())
}

fn r1cs(program: &Program, form: Form) -> Vec<u8> {
    let mut file = Cursor::new(Vec::new());
    program.lower(form, &mut file).unwrap();
    file.into_inner()
}

fn values(witness: &shardproof_circuit::Witness) -> Vec<Fr> {
    (0..witness.declared_len()).map(|at| witness.get(at).unwrap()).collect()
}

struct Case {
    program: Program,
    file: Vec<u8>,
    constraints: Constraints,
    /// Ours, from the solver's values, or from the parameters alone if it rejects them.
    witness: shardproof_circuit::Witness,
    is_accepted: bool,
    rng: ChaCha8Rng,
}

impl Case {
    fn draw(seed: u64, kinds: &[Kind], count: usize, form: Form) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (functions, parameters) = drawn::program(&mut rng, kinds, count);
        let program = program(functions).unwrap();
        let parameters = Vec::from_iter(parameters.into_iter().map(FieldElement::from_repr));
        let calls = program.run(parameters.clone());
        assert!(matches!(calls, Ok(_) | Err(Error::Failed(_))), "seed {seed}: {calls:?}");
        let (file, is_accepted) = (r1cs(&program, form), calls.is_ok());
        let alone = std::collections::BTreeMap::from_iter((0..).map(Witness).zip(parameters));
        let witness = program.assign(&calls.unwrap_or(vec![alone.into()]), form).unwrap();
        Self { constraints: Constraints::read(&file), program, file, witness, is_accepted, rng }
    }

    /// Whether the forger proves a statement that the solver rejects.
    fn is_forged(&mut self, tries: u32) -> bool {
        let (honest, fixed) = (values(&self.witness), PARAMETERS as usize + 1);
        let public = crate::lowering::public_inputs(&self.program.acir.functions[0]).count();
        // The first try departs nowhere, and counts the free wires. The others take a few of them.
        let mut free = 4;
        (0..tries).any(|attempt| {
            let departs = &mut |rng: &mut ChaCha8Rng| {
                free += u32::from(attempt == 0);
                attempt > 0 && rng.random_ratio(1 + attempt % 4, free)
            };
            self.constraints.forge(&honest, fixed, &mut self.rng, departs).is_some_and(|forged| {
                let statement = forged[1..=public].iter().copied().map(FieldElement::from_repr);
                self.program.run(statement.collect()).is_err()
            })
        })
    }
}

/// Gives how many of the programs the solver rejects.
fn agree(form: Form, programs: u64, tries: u32, kinds: &[Kind], count: usize) -> u64 {
    let rounds = std::env::var("SHARDPROOF_ROUNDS").map_or(1, |it| it.parse().unwrap());
    let mut rejected = 0;
    for seed in 0..programs * rounds {
        let mut case = Case::draw(seed, kinds, count, form);
        let circuit = if form == Form::Lookups {
            let circuit = case.program.circuit_with_lookups().unwrap();
            case.constraints.1 = maps::read(&circuit);
            circuit
        } else {
            Circuit::from_r1cs_in(&case.file, R1csLayout::ALL[3 - seed as usize % 4]).unwrap()
        };
        assert_eq!(case.constraints.hold(&values(&case.witness)), case.is_accepted, "seed {seed}");
        let failure = circuit.check_gates().and_then(|()| circuit.first_failure(&case.witness));
        assert_eq!(failure.unwrap().is_none(), case.is_accepted, "seed {seed}");
        assert!(!case.is_forged(tries), "seed {seed}: {}", case.program.acir);
        rejected += u64::from(!case.is_accepted);
    }
    assert!(rejected < programs * rounds, "no program was accepted");
    rejected
}

#[test]
fn arithmetic() {
    assert!(agree(Form::R1cs, 200, 10, &[Draft::arithmetic], 4) > 20);
}

#[test]
fn ranges() {
    assert!(agree(Form::R1cs, 200, 10, &[Draft::range], 3) > 20);
}

#[test]
fn and_and_xor() {
    assert!(agree(Form::R1cs, 200, 10, &[Draft::logic, Draft::logic, Draft::range], 3) > 20);
}

#[test]
fn memory() {
    assert!(agree(Form::R1cs, 200, 60, &[Draft::small_memory], 2) > 20);
    assert!(agree(Form::R1cs, 16, 10, &[Draft::large_memory], 1) > 0);
}

#[test]
fn poseidon2() {
    agree(Form::R1cs, 20, 10, &[Draft::poseidon2], 2);
}

#[test]
fn sha256() {
    assert!(agree(Form::R1cs, 8, 2, &[Draft::sha256], 1) > 0);
}

#[test]
fn keccak() {
    assert!(agree(Form::R1cs, 5, 1, &[Draft::keccak], 1) > 0);
}

#[test]
fn blake() {
    let short = [Draft::blake::<2, 0>, Draft::blake::<2, 64>, Draft::blake::<2, 131>];
    let trees = [Draft::blake::<3, 1024>, Draft::blake::<3, 1025>, Draft::blake::<3, 4200>];
    for kind in
        [short, trees, [Draft::blake::<3, 0>, Draft::blake::<3, 3>, Draft::blake::<3, 65>]].concat()
    {
        agree(Form::R1cs, 2, 1, &[kind], 1);
    }
}

#[test]
fn sums_of_points() {
    assert!(agree(Form::R1cs, 400, 40, &[Draft::curve_sum], 1) > 20);
}

#[test]
fn multiples_of_points() {
    assert!(agree(Form::R1cs, 120, 4, &[Draft::curve_products], 1) > 10);
}

#[test]
fn mixtures() {
    assert!(agree(Form::R1cs, 150, 10, &SMALL, 5) > 20);
}

#[test]
fn ranges_and_logic_by_lookups() {
    assert!(agree(Form::Lookups, 60, 4, &[Draft::range], 2) > 10);
    assert!(agree(Form::Lookups, 60, 4, &[Draft::logic], 2) > 10);
    assert!(agree(Form::Lookups, 40, 10, &SMALL, 5) > 5);
}

#[test]
fn hashes_by_lookups() {
    assert!(agree(Form::Lookups, 30, 100, &[Draft::sha256], 1) > 5);
    assert!(agree(Form::Lookups, 8, 2, &[Draft::keccak], 1) > 0);
}

/// The forger reads the constraints from before they were made into rows. A wire that the conversion
/// took to be its own would be free in the lookups' rows.
#[test]
fn rows_of_constraints_bind_the_outputs_of_lookups() {
    let cases = (0..).map(|seed| Case::draw(seed, &[Draft::sha256], 1, Form::Lookups));
    for case in cases.filter(|it| it.program.acir.functions.len() == 1).take(2) {
        let circuit = case.program.circuit_with_lookups().unwrap();
        let (rows, mut cells) =
            (circuit.read(0..circuit.gates()).unwrap(), vec![0; circuit.variables() as usize]);
        rows.cells().iter().for_each(|&wire| cells[wire as usize] += 1);
        let named = std::collections::HashSet::<_>::from_iter(
            case.constraints.0.iter().flatten().flatten().map(|it| it.0),
        );
        let outputs = Vec::from_iter(
            maps::read(&circuit).iter().map(|it| it.output).filter(|it| named.contains(it)),
        );
        assert!(outputs.len() > 400 && outputs.iter().all(|&wire| cells[wire] > 1));
    }
}

/// Otherwise the tests above would show little.
#[test]
fn the_forger_exploits_a_missing_constraint_of_each_kind() {
    for (number, kind) in SMALL.into_iter().enumerate() {
        let is_forged = |seed: &u64| {
            let mut case = Case::draw(*seed, &[kind], 1, Form::R1cs);
            let all = &mut case.constraints.0;
            all.retain(|sides| sides.iter().any(|side| !side.is_empty()));
            !all.is_empty() && {
                all.remove(case.rng.random_range(all.len().saturating_sub(8)..all.len()));
                case.is_forged(40)
            }
        };
        assert!((0..400).filter(is_forged).nth(2).is_some(), "kind {number}");
    }
}

/// A change here would change the verifying key of a program that someone has deployed.
#[test]
fn the_constraints_are_frozen() {
    let large: [Kind; 6] = [
        Draft::large_memory,
        Draft::sha256,
        Draft::keccak,
        Draft::blake::<2, 3>,
        Draft::blake::<3, 3>,
        Draft::curve_products,
    ];
    let digest = |seed, kinds: &[Kind], count| {
        let (functions, _) = drawn::program(&mut ChaCha8Rng::seed_from_u64(seed), kinds, count);
        let program = program(functions).unwrap();
        let rows = program.circuit_with_lookups().unwrap().digest().0;
        Digest::of(&[&r1cs(&program, Form::R1cs)[..], &rows].concat()).0
    };
    let small = (0..20).flat_map(|seed| [digest(seed, &SMALL, 8), digest(seed, &large[5..], 1)]);
    let all = Vec::from_iter(small.chain(large.map(|kind| digest(0, &[kind], 1))));
    assert_eq!(
        Digest::of(all.as_flattened()).to_string(),
        "3ced31acc4348261b9bb2c20d879786e84a7060b213d455bf70672efb71f886e"
    );
}
