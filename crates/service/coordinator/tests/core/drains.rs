//! Which drained workers can be stopped.

use std::sync::Arc;

use shardproof_coordinator::time::SECOND;
use shardproof_digest::Digest;
use shardproof_protocol::api::Drain;
use shardproof_protocol::{Address, Commission, Hello, Id, JobName, Lot};

use crate::service::{Service, truth};

#[tokio::test]
async fn one_that_calculates_a_lot_is_not_idle() {
    let mut service = Service::start(4).await;
    service.run(20 * SECOND, truth).await;
    let core = &mut service.core;
    core.join(Address([7; 20]), Hello { threads: 1, ..Hello::default() }).unwrap();
    let workers = core.fleet(|it| it.workers()).into_iter().map(|it| it.address).collect();
    let lot = Lot {
        job: JobName { tenant: "tenant".into(), batch: 1, run: Id::default() },
        first: 0,
        witnesses: 1,
        calculator: Digest::default(),
        inputs: Digest::default(),
        shards: vec![],
        public: vec![],
    };
    let lots = [Arc::new(Commission { lot, inputs: "[{}]".into(), sources: vec![] })];
    core.offer_lots(&lots, 3600 * SECOND);
    let drain = Drain { workers, seconds: 60 };
    let without_steps = core.fleet(|it| it.drain(drain.clone())).unwrap().idle;
    assert_eq!(without_steps, drain.workers);
    assert_eq!(core.drain(drain).unwrap().idle.len() + 1, without_steps.len());
}
