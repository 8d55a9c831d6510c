//! A request, shard, slice and basis: the chunk function always has a well-formed answer.
#![no_main]

use libfuzzer_sys::fuzz_target;
use shardproof_fuzz::split;
use shardproof_protocol::Request;
use shardproof_prover::{Answer, Shard, replay};

fuzz_target!(|bytes: &[u8]| {
    let [request, shard, slice, basis] = split(bytes);
    let Ok(Request { scheme, place, query, .. }) = Request::from_bytes(request) else { return };
    let answer = replay(scheme, place, shard, &[slice, slice], Some(basis), &query);
    let Ok(shard) = Shard::from_bytes(shard) else { return };
    let width = if place.log_lanes() == 0 { 2 } else { 1 };
    let layout = shard.relation().layout(width).expect("every relation allows two witnesses");
    assert_eq!(Answer::from_bytes(place, layout, &query, &answer.to_bytes()), Ok(answer));
});
