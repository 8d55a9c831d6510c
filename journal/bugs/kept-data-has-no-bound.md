# Archived proofs and evidence can fill the bucket

**Found by** an independent reading of the limits. It is still open.

**How it shows.** These are single runs on one coordinator with embedded stores, on a busy machine. Its memory stayed under 200 MiB, and honest jobs went on.

| who | does | the bucket grows by |
|---|---|---|
| A tenant, on 64 connections | skips 300 batches a second | 0.06 MB/s |
| The same | names a proved statement 76 times a second | 0.5 MB/s |
| 200 strangers, with `--open-admission` | sign junk, and return with new keys | two bundles for each job of eight chunks, 2.4 MB each |

**Cause.** Proofs, receipts and evidence are kept for good, and no quota counts them.

| option, weighed and not built | why not |
|---|---|
| Count the archive in the quota | An honest tenant would then stop one day, and one with a small quota at the upgrade. Its first unpublished batch is let in beyond the quota, so that rule would have to go too. |
| Pace batches that need no proof | A tiny circuit's real proofs come about as fast. |
| Ration strangers' trials after convictions | Free keys look like honest newcomers, so anybody could keep those out. |
| Share one second copy of each key among bundles | A bundle shrinks to about a third, and the total still has no bound. |

The operator can revoke the tenant's token, or use `--market`.

**Tests.** The last two of `cli/tests/api/exhaustion.rs` are expected to fail.
