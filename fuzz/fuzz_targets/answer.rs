//! A request and an answer to it: one encoding of each.
#![no_main]

use libfuzzer_sys::fuzz_target;
use shardproof_fuzz::{honest, split};
use shardproof_protocol::Request;
use shardproof_prover::{Answer, InputKind};

fuzz_target!(|bytes: &[u8]| {
    let [asked, answered] = split(bytes);
    let Ok(request) = Request::from_bytes(asked) else { return };
    assert_eq!(request.to_bytes(), asked);
    let layout = honest().cut.key.layout(request.inputs.among(&[InputKind::Slice]).count());
    if let Ok(answer) = Answer::from_bytes(request.place, layout, &request.query, answered) {
        assert_eq!(answer.to_bytes(), answered);
    }
});
