mod draft;
mod drawn;
mod faults;
#[allow(dead_code, reason = "it can also read a .r1cs file")]
#[path = "../../../noir/src/tests/forger.rs"]
mod forger;
mod hostile;
mod refusals;
mod shortcuts;
mod stored;

/// The forger knows only Noir's lookups. It is given none, and the rows then judge what it finds.
mod maps {
    use ark_bn254::Fr;

    pub struct Map {
        pub input: super::forger::Side,
        pub output: usize,
    }

    impl Map {
        pub fn apply(&self, _: &[Fr]) -> Option<Fr> {
            None
        }
    }
}

use ark_bn254::Fr;
use ark_ff::Field;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use shardproof_circuit::{Circuit, Constraints, R1csChoice, R1csLayout, Witness, tables};
use shardproof_prover::{Keys, PstSetup, Schedule, Setup};

use self::draft::{Draft, solved};
use self::drawn::{GADGETS, Gadget, PUBLIC, element};
use crate::Import;

fn circuit(import: &Import) -> Circuit {
    let circuit = import.circuit(R1csChoice::default().into()).unwrap();
    circuit.check_gates().unwrap();
    circuit
}

fn accepts(circuit: &Circuit, values: &[Fr]) -> bool {
    circuit.first_failure(&Witness::from_values(&values[1..])).unwrap().is_none()
}

fn extended(import: &Import, values: &[Fr]) -> Vec<Fr> {
    let mut values = values.to_vec();
    import.0.extend(&mut values);
    values
}

fn gadgets(seed: u64) -> (ChaCha8Rng, Vec<Gadget>) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let gadgets = (0..rng.random_range(1..5)).map(|_| *GADGETS.choose(&mut rng).unwrap()).collect();
    (rng, gadgets)
}

fn honest(seed: u64) -> (ChaCha8Rng, Draft) {
    let (mut rng, gadgets) = gadgets(seed);
    let x = element(&mut rng);
    let draft = drawn::system(&mut rng, &gadgets, None, x);
    (rng, draft)
}

#[test]
fn an_honest_witness_is_accepted_whatever_its_challenge() {
    for seed in 0..200 {
        let (mut rng, draft) = honest(seed);
        let system = draft.system();
        let import = system.import().unwrap();
        let circuit = circuit(&import);
        for values in [draft.values.clone(), draft.at(&draft.values, element(&mut rng))] {
            assert!(draft.hold(&values), "{seed}");
            let witness = import.witness(&solved(&values)).unwrap().unwrap();
            assert_eq!(circuit.first_failure(&witness).unwrap(), None, "{seed}");
            assert_eq!(witness.public(circuit.public_inputs()).unwrap(), values[1..=PUBLIC]);
        }
    }
}

#[test]
fn a_witness_that_holds_at_only_one_challenge_is_rejected() {
    for seed in 0..600 {
        let (mut rng, gadgets) = gadgets(seed);
        let (x, planted) = (element(&mut rng), rng.random_range(0..gadgets.len()));
        let draft = drawn::system(&mut rng, &gadgets, Some(planted), x);
        assert!(draft.hold(&draft.values), "{seed}");
        assert!(!draft.hold(&draft.at(&draft.values, x + Fr::ONE)), "{seed}");

        let system = draft.system();
        let import = system.import().unwrap();
        let reason = import.witness(&solved(&draft.values)).unwrap().err().unwrap().0;
        let expected = match gadgets[planted] {
            Gadget::Range | Gadget::Table | Gadget::Short | Gadget::Pairs => "is not among the",
            Gadget::Limbs | Gadget::Batch | Gadget::Sum | Gadget::Long => {
                "does not hold for every challenge"
            }
        };
        assert!(reason.contains(expected), "{seed}: {reason}");
        // A forger skips that check, and is bound only by the rows.
        assert!(!accepts(&circuit(&import), &extended(&import, &draft.values)), "{seed}");
    }
}

#[test]
fn whatever_the_forger_gets_past_the_rows_holds_at_a_fresh_challenge() {
    let (mut forged, mut stopped) = (0, 0);
    for seed in 0..120 {
        let (mut rng, draft) = honest(seed);
        let system = draft.system();
        let import = system.import().unwrap();
        let (circuit, honest) = (circuit(&import), extended(&import, &draft.values));
        let sides = |at| {
            let sides = import.0.read(at).unwrap().map(|side| side.with_constant());
            sides.map(|side| side.into_iter().map(|(wire, k)| (wire as usize, k)).collect())
        };
        let all = import.0.locate().unwrap().into_iter().map(sides).collect();
        let constraints = forger::Constraints(all, Vec::new());
        for _ in 0..40 {
            let departs = &mut |rng: &mut ChaCha8Rng| rng.random_ratio(1, 25);
            let Some(values) = constraints.forge(&honest, 1, &mut rng, departs) else { continue };
            let holds = draft.hold(&draft.at(&values, element(&mut rng)));
            assert!(holds || !accepts(&circuit, &values), "{seed}");
            // The forger may have split a true read badly.
            let mended = extended(&import, &values[..draft.values.len()]);
            assert_eq!(accepts(&circuit, &mended), holds, "{seed}");
            let is_new = draft.at(&values, Fr::from(1000)) != draft.at(&honest, Fr::from(1000));
            (forged, stopped) = (forged + u32::from(holds && is_new), stopped + u32::from(!holds));
        }
    }
    assert!(forged > 50 && stopped > 50, "{forged} and {stopped}");
}

#[test]
fn workers_derive_and_prove_rows_with_powers_and_tables() {
    let folder = tempfile::tempdir().unwrap();
    PstSetup::insecure(folder.path().join("setup"), 12, 1, |_| ()).unwrap();
    let setup = Setup::open(folder.path().join("setup")).unwrap();
    for seed in 0..12 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let draft = drawn::system(&mut rng, &GADGETS, None, Fr::from(1000));
        let system = draft.system();
        let import = system.import().unwrap();
        let (circuit, out) = (circuit(&import), folder.path().join(seed.to_string()));
        assert_eq!(*circuit.relation(), *tables::RELATION);
        let keys = Keys::generate(&setup, &circuit, 0, &out, |_| ()).unwrap();
        let witness = [import.witness(&solved(&draft.values)).unwrap().unwrap()];
        let schedule = Schedule::few_barriers(5, keys.layout(1).unwrap().0);
        assert!(keys.prove(&witness, 5, schedule, |_| ()).is_ok(), "{seed}");
    }
}

#[test]
fn a_challenge_without_tables_takes_any_layout() {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let draft = drawn::system(&mut rng, &[Gadget::Limbs, Gadget::Batch], None, Fr::from(1000));
    let system = draft.system();
    let import = system.import().unwrap();
    for layout in R1csLayout::ALL {
        let circuit = import.circuit(R1csChoice::Given(layout).into()).unwrap();
        assert_eq!(R1csLayout::of(circuit.relation()), Some(layout));
        assert!(accepts(&circuit, &extended(&import, &draft.values)));
    }
}

/// Copying the polynomial at each step would pass the budget two hundred times over.
#[test]
fn horners_rule_takes_linear_work() {
    let mut draft = Draft::new(&[]);
    let pairs = Vec::from_iter((0..20_000).map(|it| [draft.wire(it), draft.wire(2)]));
    let results = Vec::from_iter((0..20_000).map(|it| draft.wire(2 * it)));
    let x = draft.commit(Fr::from(1000));
    drawn::batch(&mut draft, &x, &pairs, &results);
    let system = draft.system();
    let import = system.import().unwrap();
    assert_eq!((import.0.added.len(), crate::check::check(&import.0)), (20_000, Ok(())));
}
