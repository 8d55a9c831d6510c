//! A worker that was away gets the payslips that it awaits, however long the feed has grown.

use std::time::Duration;

use shardproof_coordinator::payroll::Payroll;
use shardproof_protocol::{SignedNote, wire::pb::Cursor};
use tokio::time::timeout;

use crate::rig::{Site, eventually, identity, truth};

#[tokio::test(start_paused = true)]
async fn an_awaited_payslip_is_found_far_from_both_ends_of_an_absence() {
    let site = Site::new().await;
    site.lead(async |leader| {
        site.add_worker(&leader, 0, truth).await;
        for number in 0..140 {
            site.submit_as(&leader, &format!("tenant-{number}")).await;
            eventually(async || leader.receipts(number, 1).await.is_ok_and(|it| !it.is_empty()))
                .await;
        }
        let run = leader.receipts(70, 1).await.unwrap()[0].1.receipt.run;
        let place =
            Cursor { next_receipt: Some(0), awaited: vec![Cursor::name(run)], ..Cursor::default() };
        let payroll = std::sync::Arc::new(Payroll::new(leader).await.unwrap());
        let (mut all, mut runs) = (payroll.open(identity(0).address(), place), Vec::new());
        loop {
            let mail = timeout(Duration::from_secs(60), all.recv()).await.unwrap().unwrap();
            let Some(note) = mail.notes.first() else { break };
            runs.push(serde_json::from_str::<SignedNote>(note).unwrap().note.job.run);
        }
        assert!(runs.contains(&run));
        assert_eq!(runs.len(), 71 + 64, "the search ends once it has found that");
    })
    .await;
}
