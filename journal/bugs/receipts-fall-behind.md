# With many tenants, receipts fell behind and first batches were refused

**How it showed.** One coordinator, four workers and 100 tenants of skewed load, with no fault. Above about 20 jobs a second the receipts stopped keeping up.
A tenant with 256 runs that had no receipt was then refused even its first unpublished batch, which breaks P22.

**Cause.** The archive took one shelf of at most 32 records every 100 ms, and the receipts had one turn among all the tenants'. With 100 tenants that is three receipts a second.
No receipt is drawn up while 1,024 wait for the archive. We first blamed the serial drawing up, which by the same arithmetic is only the second limit: with the bucket 80 ms away, one read and one write each allow six a second.

**Options for the archive.** Only the last was built here.

| option | |
|---|---|
| Give the receipts every second turn when they lag | A busy tenant's own batches would still go at three a second, and it is refused once 1,100 of them wait. |
| Archive every tenant's shelf at once | Each shelf costs a mark, and barriers queue behind marks. |
| **A full shelf goes out of turn, four at a time** | Chosen. Each further mark moves 32 records. A series whose shelf has failed goes only in its turn. |

**Drawing up.** Up to 32 receipts are drafted side by side. One task then numbers, signs and stores all that are ready, so a slow bucket only makes its groups larger.
Convicts forfeit their lines in that task, so a verdict that comes after the draft still counts.

A run that was proved at its first attempt is drafted from the journal in memory, which saves a read for each barrier whose replies are a blob.
Other runs are read back, so that the receipt rests on what their audit saw.

**The first unpublished batch** is let in however many proofs lack receipts. It is refused only while 256 of the tenant's failed or cancelled runs do. Without that bound, cancelling and retrying one batch would fill the metadata store.

**Result.** The same load ran 9,003 jobs at 33 to 50 a second, on a busy machine, and no call was refused. In samples ten seconds apart, a market that polls each second was at most 39 receipts behind.
The three changes were not measured apart, nor with a distant bucket.

**What is left.** One series is archived at no more than 320 records a second. A tenant whose own batches are 1,100 ahead of the archive still waits. Audits run one at a time.

## With an overloaded core, or a distant bucket

With 250 tenants overloading the leader, receipts ran at 15 a second against 80 proofs. Three limits were counted in turns and not in time, and an overloaded core makes few turns a second. We found them by reading, and did not repeat that run.

| limit | before | now |
|---|---|---|
| Receipts that are being drafted, each for two or three turns | 32 | 8,192 chunks together: 512 small runs, and still 32 large ones |
| A shelf, which waits for a tick, a commit and a mark | 32 batches or receipts, written 16 records at a time | 256, and 64 at a time. The commit that deletes them is split. |
| Folders that the collector deletes at once, each in two round trips | one | eight, for each of eight tenants |

By arithmetic, a bucket 80 ms away allowed about 40 receipts and six folders a second. In virtual time the archive now takes over 200 receipts and 200 of one tenant's batches a second, and the collector over 30 journals (`marks/distant.rs` in the lab).
The core also encoded every tenant's shelf twice at each tick, to send a few. It now encodes only those.

Audits still run one at a time, and read each sample's slice in turn. So a distant bucket adds its round trip to each sample.

**Tests.** In `crates/service/coordinator/tests/core`: `receipts_and_a_busy_tenant_are_archived_promptly_among_many_tenants` and its neighbours in `receipts.rs`,
and `the_first_unpublished_batch_is_let_in_however_far_the_receipts_of_proofs_lag` in `quota.rs`.
