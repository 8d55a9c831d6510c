# Four brakes took something from a promise

**Found by** [an independent comparison of two manuals](../weakened-promises.md). Each brake was added after a collapse, and the manual then promised less.

## No other worker can keep a newcomer out

No stranger is asked while 256 replays of junk wait. But junk comes only from workers who are asked, so that queue then drains, and a newcomer keeps its place in the line meanwhile. The promise holds, and its words are back.
The tests are `a_newcomer_keeps_its_place_through_floods_…` in the scheduler's `standing.rs`, and the first of the coordinator's `flood.rs`.

## No measured time enters the backstop's rules: open

Allowances are stretched up to eightfold while every proven worker is too slow. If those then stall, an idle stranger is asked that much later.

We took the stretch out. The stranger was then asked in time. But a fleet that had become ten times as slow got 2,245 requests where 1,440 would do, and the limit is a tenth more. Those copies feed on themselves, which is the worse bug, so the stretch stays.
The bound on waiting is untouched, since it assumes one proven worker within the limits.

`proven_workers_that_were_all_slow_keep_no_request_from_an_idle_stranger` is expected to fail.

## No job waits for an audit: open

A tenant's later batches are refused while 256 of its runs wait for their receipts.

No fix keeps the other promises. A tenant can cancel and retry faster than the leader replays, and each run keeps its records until it is audited. So either those records [fill the metadata store](tenant-fills-etcd.md), or work is paid or dropped unchecked, or that tenant waits. No other tenant does.

`no_batch_waits_for_the_audits_of_earlier_ones` is expected to fail.

## `queue_full` means too many unfinished batches or uploads: open

A strained bucket gives it too, to a batch that would wait over 20 s behind its tenant's earlier ones.

Such a batch can be taken, held or refused. [Taking it](../strained-bucket.md) lowered the rate from 3.5 proofs a second to 2.0, in runs that had none of the four limits for a strained bucket. Under a lasting overload a held call waits without bound, so its client or proxy ends it, with no word of when to come again.
The other transient code, `unavailable`, would send clients to look for another leader. We changed nothing.

`nor_is_a_batch_refused_that_its_tenants_queue_has_room_for` is expected to fail.
