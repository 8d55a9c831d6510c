# Damaging every kind of record and blob

**The problem.** An audit flipped single bits in three kinds of blob by hand, and each broke a promise. There were 24 kinds.
No fault of the campaign changed a stored byte.

[The test](../docs/fault-campaign.md#damage-one-case-at-a-time) was written from the documents, beside the fixes, and knows no stored format.

## Before the fixes

On 8ef5c32, whose service is that of b28f2c6, **243 of 340 cases failed**. With no damage, both backends passed. Each case is counted under its gravest breach.

| breach | embedded, of 220 | etcd and S3, of 120 | for example |
|---|---:|---:|---|
| a wrong proof was served | 22 | 4 | a flip or swap in `job/`, `archive/job/` or `archive/statement/`; a deleted `job/` took another statement, and published its proof |
| a verdict changed or vanished | 4 | 2 | a flip in `verdict/`, or its deletion |
| a batch was lost or went back | 20 | 11 | a deleted `job/`, `floor/` or last `entry/`; with a damaged cut key or `circuit/`, calls said `not_found` |
| a receipt changed | 8 | 4 | a flip or swap, recent or archived |
| the other tenant was stopped | 6 | 4 | an unreadable `verdict/`; a swapped `circuit/` made every leader panic |
| damage passed for data, or for the caller's fault | 11 | 6 | damaged shards were served; with swapped verdicts, reading the feed never ended |
| a job never ended | 29 | 19 | any harm to a basis, a manifest or a journal's blob |
| no key was named | 59 | 34 | slices, the archive, `run/` |

Five of these cases hung in a call that had no time limit, and were ended by hand; every case now has a limit. The last row may include
passing refusals (see below), so it is an upper bound. Remedies are tried only where nothing else is wrong.

## After them

With [sealed records](sealed-records.md) and [checked blobs](damaged-blobs.md), no harm to a single copy broke a promise. Records were now kept twice, so the test
gained cases that harm both copies. Those found three things.

| finding | what became of it |
|---|---|
| Both copies of a verdict: its worker was let in again, and the feed skipped a number in silence. | Fixed. The key names the worker, and the inventory gives back a key that was deleted. A second record for the ban was the other choice, but it would be one more thing to lose. |
| Both copies of a receipt: it was archived as lost, and then **the documented remedy stopped every leader**, since the record that was put back was not in the inventory. | Fixed. No receipt is archived while a record is unreadable. |
| A journal's last entry and its empty copy are both deleted: the run asks that barrier again, with no verdict. | Open, and documented. Listing entries in the inventory would put two more writes in every barrier's commit, and would make their loss stop all leaders. That case is run without the check for a rewind. |

On 71cd56c, with the fixes of 2921776, **all 712 cases passed**: 410 on the embedded stores, and 302 on etcd and S3. That took 201 s on 8 cores of a busy machine,
and 24 minutes of CPU.

**Under load,** just before that commit, three rounds of the two kinds of damage and four other faults (seed 7) harmed 419 records and blobs beside 1,584 jobs, 27,004 calls and
37 verdicts, with no violation. Little of it reached a client: one job lost its witness, and no call was refused. Copies and warm caches hide most damage, so it is
the cases above that test the refusals.

## Choices

- **A copy of the stores for each case,** filled from one listing. The prefix in etcd is fixed, so each case starts its own etcd, and its own Garage: one member each, without fsync.
  Replication is not what is tested, and the campaign damages the three-member stores.
- **Values that are blobs** come from a circuit with 1,300 public inputs, not from a lower threshold, so the service runs as it is deployed. A receipt would need about 30,000 lines, so none is.
- **Only what was named is put back.** An operator knows no more, so a refusal that names the wrong key fails at its remedy.

## Checks that were wrong

- "A job's count of barriers never falls" stood for "no rewind without a verdict". A fresh run starts from zero and breaks no promise. Now a job that went back must be proved under another run, as its receipt shows.
- Any `unavailable` that named no key was a breach. But the service also says that when a batch is archived during a call, and the API asks for such a call to be repeated. It is now repeated until it is answered or names the key.
- The campaign allowed a batch as many receipts as `tries`. Its first run with damage showed five batches with one more, each for a run whose journal had been damaged. Only those runs are now allowed for.

## Two tests that could pass without their case

`crash_points.rs` slept two seconds for the writes that follow a proof, and took a later one for none. It now waits for the receipt. Counting writes can also pass over one, since marks and notes
come between a job's own. So the fuse can be aimed at a kind of record, and the test asserts a crash on each side of each upload, run, entry, verdict and receipt.
`api/damage.rs` slept seven seconds for two sweeps of the collector. It now goes on until a sweep has taken another tenant's witness, and asserts that the damaged job's is still there.
