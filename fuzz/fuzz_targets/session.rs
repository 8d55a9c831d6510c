//! The messages of a session. Each input is read as one of either direction.
#![no_main]

use libfuzzer_sys::fuzz_target;
use prost::Message;
use shardproof_fuzz::worker;
use shardproof_protocol::wire::pb;

fuzz_target!(|bytes: &[u8]| {
    if let Ok(message) = pb::FromWorker::decode(bytes) {
        let _ = message.clone().into_hello();
        let _ = message.into_report(worker().address());
    }
    let Ok(message) = pb::ToWorker::decode(bytes) else { return };
    if let Ok(order) = message.into_order() {
        assert_eq!(pb::ToWorker::from(order.clone()).into_order().unwrap(), order);
    }
});
