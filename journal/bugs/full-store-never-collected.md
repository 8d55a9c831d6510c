# A full store was never collected while a job was live

**How it showed.** Expired uploads filled the disk or the bucket. Hundreds of terms failed, nothing was deleted, and proofs were hardly served.

**Found by.** An independent review of 5b42e6e.

**Cause.** A job's last commit ended the term if marks had failed for ten seconds, and each term began the collector's clock again. On a full disk not even the election could commit.

**Fix.** Commits no longer wait for the bucket, since nothing unmarked is shown. Without a mark the collector deletes what the latest mark does not name, and the leader its older marks. The embedded stores keep a reserve of room, which only the service's own writes may use.

**Tests.** `api/full_stores.rs`: `a_full_bucket_loses_an_expired_upload_…`. In `reserve.rs`: `the_reserve_goes_to_the_services_own_writes_and_comes_back`.

**Cost.** 16 MiB of disk. For S3, see [the next bug](full-bucket-stays-full.md).
