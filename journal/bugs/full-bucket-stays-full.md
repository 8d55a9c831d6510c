# An S3 bucket that live witnesses had filled stayed full

**Found by.** An independent review.

**How it showed.** With no room for a mark, no job's end could be recorded in the bucket, so no witness could go. Not even `cancel` and `skip` freed one.

**Cause.** Only the embedded stores kept a reserve. And without a mark the collector spared all that the latest mark named.

**Fix.** The leader keeps a blob of 16 MiB in the bucket. When a write of its own is refused for want of room, it deletes that blob, and refuses tenants' blobs until there is room again or no job is live. So the live jobs end, and their witnesses go. If that is not enough, as when a URL that was granted earlier takes the room, a tenant can cancel and skip a batch. Its witness is then deleted with no mark, although neither call is acknowledged until there is one.

**Tests.** `api/full_stores.rs`: `a_bucket_that_is_at_its_quota_finishes_its_live_jobs_and_so_empties_itself`, on a real quota of Garage's, and `a_tenant_can_free_a_bucket_that_its_live_witness_fills`.

**Cost.** 16 MiB of the bucket, and a LIST a minute. If the metadata store is lost before a mark holds such a skip, that job fails as `witness_lost`.
