//! A request's tag names one chunk function, so the judges of two builds never disagree.

use std::process::Command;

use shardproof_accountable::{Assignment, Evidence, Id, Identity, JobName, Judge};
use shardproof_accountable::{Reply, Request, Testimony};
use shardproof_circuit::{Circuit, R1csLayout, Witness};
use shardproof_digest::Digest;
use shardproof_prover::{Answer, Grouping, Plan, Query, Refusal, fixture::Fixture};
use shardproof_verifier::Fr;

use crate::common::Folder;
use crate::layouts::powers;
use crate::upgrade::install_earlier;

const CONVICTS: i32 = 0;
const ACQUITS: i32 = 1;
const CANNOT_READ: i32 = 2;
/// Of all these bundles. The judges of 5b42e6e, 80150ee and dd873cc passed this test on the same bytes.
const BUNDLES: &str = "272681a84ac21446032f6642535164f28c35d793337aa2bed82127095e10cdeb";

#[test]
fn an_earlier_judge_agrees_with_ours_or_cannot_read_the_request() {
    let folder = Folder::new();
    let (earlier, bundle) = (install_earlier(&folder), folder.path("bundle"));
    let (worker, refusal) =
        (Identity::from_seed([1; 32]), Answer::Refusal(Refusal::MalformedShard));
    let bundles = std::cell::RefCell::new(blake3::Hasher::new());
    for tag in 4..=7 {
        let layout = if tag < 6 { R1csLayout::Plain } else { R1csLayout::Quintic };
        let circuit = Circuit::from_r1cs_in(&powers(40), layout).unwrap();
        let log_chunk = shardproof_prover::log_rows(&circuit);
        let witness = || Witness::from_values(&[Fr::from(1); 121]);
        let cut = match tag % 2 {
            0 => Fixture::new(&circuit, &witness(), log_chunk),
            _ => Fixture::stacked(&circuit, &[witness(), witness()], 1, log_chunk),
        };
        let assignment = Assignment {
            job: JobName { tenant: "north".into(), batch: 0, run: Id::default() },
            key: cut.key.clone(),
            public: cut.public.clone(),
            plan: Plan::new(&cut.key, 1 + tag % 2, Grouping::One),
            inputs: vec![Some(cut.named_inputs(0))],
        };
        let asked = assignment.request(0, &Query::Wires);
        assert!(asked.to_bytes().starts_with(format!("shardproof/{tag}/request\0").as_bytes()));
        let unextended = Request { is_extended: false, ..asked.clone() };

        let inputs = Vec::from_iter(cut.inputs(0).into_iter().map(|it| it.1.to_vec()));
        let mut judge =
            Judge::new(&asked, inputs.iter().map(|it| (Digest::of(it), it.clone().into())))
                .unwrap();
        let wires = judge.truth(&asked).unwrap();
        assert!(matches!(wires, Answer::Wires(_)));
        // The chunk that is cached by now must not change the answer.
        assert_eq!(&judge.truth(&unextended).unwrap(), if tag < 6 { &wires } else { &refusal });

        let verdict = |request: &Request, answer: &Answer| {
            let reply = Reply::sign(&worker, request.digest(), answer.to_bytes().into());
            let Testimony { worker, answer, signature, .. } = (&reply).into();
            let is_extended = request.is_extended;
            let is_new = !request.to_bytes().starts_with(b"shardproof/4/");
            let (request, inputs) =
                (request.clone(), inputs.iter().map(|it| it.clone().into()).collect());
            let bytes = Evidence { request, worker, answer, signature, inputs }.to_bytes();
            std::fs::write(&bundle, &bytes).unwrap();
            bundles.borrow_mut().update(&bytes);
            let theirs = Command::new(&earlier).args(["evidence", "verify"]).arg(&bundle).output();
            let ours = Evidence::from_bytes(&bytes).unwrap().verify().map_or(ACQUITS, |_| CONVICTS);
            let theirs = theirs.unwrap().status.code().unwrap();
            // An earlier judge takes the extended answer under an earlier tag for a lie.
            let is_misjudged = tag >= 6 && !is_extended && *reply.answer() == wires.to_bytes();
            assert!(
                theirs == ours || (is_new && theirs == CANNOT_READ) || is_misjudged,
                "{theirs}"
            );
            ours
        };
        let of_both = |request| [&wires, &refusal].map(|answer| verdict(request, answer));
        assert_eq!(of_both(&asked), [ACQUITS, CONVICTS]);
        if tag >= 6 {
            // Honest builds have given each of these, and none any other.
            assert_eq!(of_both(&unextended), [ACQUITS, ACQUITS]);
            assert_eq!(verdict(&unextended, &Answer::Refusal(Refusal::MalformedSlice)), CONVICTS);
        }
    }
    assert_eq!(bundles.borrow().finalize().to_string(), BUNDLES);
}
