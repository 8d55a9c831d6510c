//! A tenant's call that panics is undone.

use shardproof_coordinator::{ledger::Prior, records::Statement, time::SECOND};
use shardproof_protocol::api::ApiError;

use crate::{
    rig::CIRCUIT,
    service::{Service, truth},
};

#[tokio::test]
async fn a_job_that_such_a_call_had_ended_is_proved_and_its_upload_is_forgotten() {
    let mut service = Service::start(2).await;
    let (public, uploads) = (service.cut.public.clone(), service.core.keep().uploads);
    let undone = service.core.ledger(|ledger| {
        ledger.change("tenant", |ledger| -> Result<(), ApiError> {
            ledger.cancel("tenant", 0)?;
            let statement = Statement::new(CIRCUIT, 1, &public);
            ledger.open("tenant", 1, statement, public, None, &Prior::default())?.unwrap();
            panic!("a bug")
        })
    });
    assert!(undone.unwrap_err().message.contains("a bug"));
    assert_eq!(service.core.keep().uploads, uploads);
    service.run(SECOND, truth).await;
    assert!(service.is_proved());
}
