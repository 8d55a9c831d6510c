//! A registration puts off deleting only those of a retired circuit's keys that it needs.

use shardproof_coordinator::keys;
use shardproof_digest::Digest;

use crate::rig::{CIRCUIT, Site, TENANT, eventually};

#[tokio::test(start_paused = true)]
async fn an_endless_registration_keeps_only_the_shards_that_it_has_claimed() {
    let site = Site::new().await;
    site.lead(async |leader| {
        site.register(&leader, TENANT, CIRCUIT).await;
        let shard = keys::key(leader.circuit(TENANT, CIRCUIT).await.unwrap().chunks[0].shard);
        let is_stored =
            async || site.bucket.contents().list("keys").await.unwrap().contains(&shard);
        let _endless = leader.hold_keys("bob", Digest([2; 32])).await;
        let sharing = leader.hold_keys("carol", Digest([3; 32])).await;
        leader.claim_keys("carol", vec![shard.clone()]).await;
        leader.retire(TENANT, CIRCUIT).await.unwrap();
        tokio::time::sleep(std::time::Duration::from_secs(60)).await;
        assert!(is_stored().await);
        drop(sharing);
        eventually(async || !is_stored().await).await;
    })
    .await;
}
