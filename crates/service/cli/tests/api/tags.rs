//! A request's tag names one chunk function, so the judges of two builds never disagree.

use std::process::Command;

use shardproof_accountable::{Assignment, Evidence, Id, Identity, JobName, Judge};
use shardproof_accountable::{Reply, Request, Testimony};
use shardproof_circuit::{Circuit, Digest, R1csLayout, Witness};
use shardproof_prover::{Answer, Grouping, Plan, Query, Refusal, fixture::Fixture};
use shardproof_verifier::Fr;

use crate::common::Folder;
use crate::layouts::powers;
use crate::upgrade::install_earlier;

const CONVICTS: i32 = 0;
const ACQUITS: i32 = 1;
const CANNOT_READ: i32 = 2;

#[test]
fn an_earlier_judge_agrees_with_ours_or_cannot_read_the_request() {
    let folder = Folder::new();
    let (earlier, bundle) = (install_earlier(&folder), folder.path("bundle"));
    let (worker, refusal) =
        (Identity::from_seed([1; 32]), Answer::Refusal(Refusal::MalformedShard));
    for (layout, tag) in [(R1csLayout::Plain, 4), (R1csLayout::Quintic, 6)] {
        let circuit = Circuit::from_r1cs_in(&powers(40), layout).unwrap();
        let log_chunk = shardproof_prover::log_rows(&circuit);
        let cut = Fixture::new(&circuit, &Witness::from_values(&[Fr::from(1); 121]), log_chunk);
        let assignment = Assignment {
            job: JobName { tenant: "north".into(), batch: 0, run: Id::default() },
            key: cut.key.clone(),
            public: cut.public.clone(),
            plan: Plan::new(&cut.key, 1, Grouping::One),
            inputs: vec![Some(cut.named_inputs(0))],
        };
        let asked = assignment.request(0, &Query::Wires);
        assert!(asked.to_bytes().starts_with(format!("shardproof/{tag}/request\0").as_bytes()));
        let under_4 = Request { is_extended: false, ..asked.clone() };

        let inputs = [&cut.shards, &cut.bases, &cut.slices].map(|it| &it[0]);
        let mut judge =
            Judge::new(&asked, inputs.map(|it| (Digest::of(it), it.clone().into()))).unwrap();
        let wires = judge.truth(&asked).unwrap();
        assert!(matches!(wires, Answer::Wires(_)));
        // The chunk that is cached by now must not change the answer.
        assert_eq!(&judge.truth(&under_4).unwrap(), if tag == 4 { &wires } else { &refusal });

        let verdict = |request: &Request, answer: &Answer| {
            let reply = Reply::sign(&worker, request.digest(), answer.to_bytes().into());
            let Testimony { worker, answer, signature, .. } = (&reply).into();
            let is_new = request.is_extended;
            let (request, inputs) = (request.clone(), inputs.map(|it| it.clone().into()).to_vec());
            let bytes = Evidence { request, worker, answer, signature, inputs }.to_bytes();
            std::fs::write(&bundle, &bytes).unwrap();
            let theirs = Command::new(&earlier).args(["evidence", "verify"]).arg(&bundle).output();
            let ours = Evidence::from_bytes(&bytes).unwrap().verify().map_or(ACQUITS, |_| CONVICTS);
            let theirs = theirs.unwrap().status.code().unwrap();
            assert!(theirs == ours || (is_new && theirs == CANNOT_READ), "{theirs}");
            ours
        };
        let of_both = |request| [&wires, &refusal].map(|answer| verdict(request, answer));
        assert_eq!(of_both(&asked), [ACQUITS, CONVICTS]);
        if tag != 4 {
            assert_eq!(of_both(&under_4), [CONVICTS, ACQUITS]);
        }
    }
}
