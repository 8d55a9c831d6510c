//! A request, shard, slice and basis: the chunk function always has a well-formed answer.
#![no_main]

use libfuzzer_sys::fuzz_target;
use shardproof_fuzz::split;
use shardproof_protocol::Request;
use shardproof_prover::{Answer, replay};

fuzz_target!(|bytes: &[u8]| {
    let [request, shard, slice, basis] = split(bytes);
    let Ok(Request { scheme, place, query, .. }) = Request::from_bytes(request) else { return };
    let answer = replay(scheme, place, shard, slice, Some(basis), &query);
    assert_eq!(Answer::from_bytes(place, &query, &answer.to_bytes()), Ok(answer));
});
