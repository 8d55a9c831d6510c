# One brake for keys

**The problem.** Keys had five brakes. Placement had a budget, a strained bucket shrank that to an eighth, and a cold job waited for it. The backstop passed over laggards, and under strain it aged requests at an eighth of the pace.
The last made the bound on waiting eight times as long. And [keys still filled a narrow link](strained-bucket.md): in one run each mark took 2 to 6 s, and no proof came for 30 s.

## What each brake gains

This is `cargo bench -p shardproof-scheduler -- cell-cold` with seeds 0 to 2, where 2.5 jobs arrive a second. The slower store has 110 MB/s in place of 180.
The model now tells the scheduler how long each mark took. It never had, so the two brakes for strain had not met it before.

| brakes | jobs a second | 99%, s | jobs a second, slower store |
|---|---|---|---|
| All five | 2.4 to 2.6 | 23 to 39 | 1.9 to 2.6 |
| No slower ageing | 2.4 to 2.6 | 23 to 42 | 1.5 to 2.4 |
| That, and no rule for laggards | **0.4 to 1.5** | 84 to 111 | |
| That first change, and no job waits | 2.4 to 2.6 | 30 to 43 | **0.9 to 1.6** |
| That first change, and jobs wait only under strain | 2.4 to 2.6 | 30 to 41 | **0.9 to 1.5** |
| That first change, and jobs wait only while keys arrive | 2.4 to 2.6 | 23 to 42 | 1.5 to 2.4 |
| **The same, and the budget never shrinks** | 2.4 to 2.6 | 26 to 35 | **2.4 to 2.6** |

We had expected the smaller budget to help a slow store. It did harm. We think that requests then queued at too few holders, until the backstop copied them.

## The choice

- **Placement's budget is the brake.** A cold job's wait is part of it, and [ends when downloads stand still](bugs/idle-downloads-hold-a-job.md).
- **Strain no longer changes who is asked, or when.** Keys get vouchers in place of URLs, as on an ordinary S3, until 30 s after it. A standby reads each key from the bucket once, and has the shards already.
- **The rule for laggards stays,** since the model collapses without it. It does not stretch the bound: a laggard counts there as a worker who stalls.

With four times its capacity offered, the case of keys in `scripts/overload-store` gave 0.6 proofs a second before, against 0.9 with eight in flight. Afterwards it gave 3.2 against 2.3. These are single runs on a machine whose other load changed, so only each ratio says anything.

**Cost.** Under strain, keys use the coordinators' links, and with cells those coordinators lead too. We have not tried that on separate machines. The model has no such second source.

**Tests.** `a_strained_garage_is_asked_for_slices_and_for_no_keys` in the lab's `gateway/standbys.rs`. `slow_marks_keep_keys_off_the_bucket_and_one_stall_does_not` replaces a test in the scheduler's `keys.rs`. It holds the same ratio for downloads from the bucket, and now also limits all downloads.

## The budget today

Keys come from [standby coordinators or the bucket](../docs/workers.md#the-connection), whose links all downloads share. So while a cell has several jobs, and for 10 s after, it has a *budget* for keys in flight: 1 MiB for each worker, and at least 64 MiB.

| budgets spent | what stops |
|---|---|
| 0.5 | Topping chunks up to their copies. |
| 1 | Giving a chunk, a hedge or a trial to a worker without the keys, if another has them. |
| 2 | Fetching for a new job whose chunks have no holder, or only busy ones. Unless it has the earliest turn, the job waits, for 30 s at most. It stops waiting once all downloads together are 5 s behind one `--slowest-link-mbit`, unless the bucket is strained. |

A chunk follows keys that are already on their way. These metrics, each `shardproof_NAME_total`, show what is fetched:

| name | counts |
|---|---|
| `cold_requests`, `awaited_key_bytes` | Requests whose workers lacked keys, and those keys. |
| `prefetched_key_bytes` | Keys ordered ahead of need. |
| `fetched_key_bytes` | Keys of both kinds that have arrived. |
| `slice_bytes` | Slices, including those that travel inside orders. |
| `backstop_copies` | Copies of overdue requests. |
| `served_bytes` | What each coordinator has sent to workers, `as` a standby or the leader. The rest came from the bucket, or inside orders. |
