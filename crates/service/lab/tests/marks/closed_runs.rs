//! A `closed` note makes a claim stand, so none is signed for a run that may yet get a receipt.

use shardproof_circuit::generate::Kind;
use shardproof_coordinator::{Opened, payroll::Payroll, records::Statement};
use shardproof_protocol::{Id, wire::pb::Inquiry};
use shardproof_prover::fixture::Fixture;

use crate::rig::{CIRCUIT, Site, TENANT, identity};

/// Workers learn an upload's id from its early requests, and its run takes that id.
#[tokio::test(start_paused = true)]
async fn an_open_upload_is_not_called_closed() {
    let site = Site::new().await;
    site.lead(async |leader| {
        site.submit(&leader).await;
        let public = Fixture::generated(Kind::Random, 256, 1, 5).public;
        let opened =
            leader.open(TENANT, 1, Statement::new(CIRCUIT, 1, &public), public, None).await;
        let Ok(Opened::Upload(upload)) = opened else { panic!("no upload is opened") };
        let payroll = Payroll::new(leader).await.unwrap();
        for (run, notes) in [(Id([7; 16]), 1), (upload, 0)] {
            let inquiry = Inquiry { run: run.0.to_vec(), history: Vec::new() };
            let mail = payroll.inquire(identity(0).address(), inquiry).await.unwrap();
            assert_eq!(mail.notes.len(), notes);
        }
    })
    .await;
}
