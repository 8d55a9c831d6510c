*Replaced: [a barrier now waits for etcd alone](barrier-waits-for-etcd.md).*

# Shorter waits between barriers

**The problem.** Under load, 200 to 500 ms passed between a barrier's last answer and the next request. Five things came in turn: the PUT of the replies, the commit of their record, the end of the previous mark, a commit of the next mark's name, and that mark's PUT and LIST.
Each mark also repeated every change since a checkpoint, and at least one in 64 was a checkpoint of all records, so the wait grew with the number of live jobs. The aim was 60 ms. **It is missed.**

## What changed

1. **Small marks.** A mark has the changes since the older of the two latest confirmed marks. A plain chain would be half the size, but one damaged link would break it. A reader can use either base, and so goes round any one mark. Checkpoints are written beside the chain, which runs on past them, and marks are deleted only behind the checkpoint that is needed if the latest two are in doubt.
2. **The commit of a barrier's record names the mark,** if one may begin. Names are never reserved ahead: an old snapshot of etcd would then know a mark and lack what it holds.
3. **Marks side by side,** a third of their usual time apart. A mark builds only on confirmed ones, so they may end in any order, and a later one releases all who waited for an earlier.
4. **The replies' PUT goes beside the commit and the mark.** The challenge and the `accepted` notes wait for both. A crash can now leave a record without its replies, which before only damage did. The record has the signatures, so the next leader asks again, and convicts whoever signed another answer. It believes at once that such a blob is missing if the listing agrees, or a change of leader would cost two seconds more.
5. **The archive writes no mark of its own** for each shelf. It waits for one like any other caller.

## Measurements

`scripts/barrier-waits BIN --kind random --gates 2^15 --chunk-size 128 --workers 16 --jobs 40 --rate 5 --tenants 4 --coordinator-flags "--recent-batches 2"`, on 32 quiet cores, with three nodes each of etcd and Garage on one disk, with fsync.
A job has 256 chunks, like a full-size one, but smaller slices and fewer barriers. The builds ran in turn, three times, and each cell has all three runs. The first row is d34e734. The others are one build with temporary switches, and all have change 5.

| | median wait, ms | 90% within, ms | MB of marks a job | marks a job |
|---|---|---|---|---|
| before | 285, 247, 390 | 475, 467, 650 | 1.56, 1.67, 1.75 | 3.0 to 3.2 |
| 1 | 377, 240, 247 | 686, 444, 498 | 1.18, 1.14, 1.13 | 2.5 to 3.0 |
| 1 and 2 | 249, 246, 249 | 499, 424, 452 | 1.11, 1.12, 1.11 | 2.8 to 2.9 |
| 1, 2 and 3 | 294, 301, 273 | 513, 508, 478 | 2.46, 2.70, 2.72 | 4.6 to 4.8 |
| 1, 2 and 4 | 233, 209, 221 | 343, 321, 341 | 1.15, 1.15, 1.15 | 2.6 to 2.9 |
| all | 232, 210, 365 | 336, 325, 497 | 2.56, 2.69, 2.88 | 3.8 to 4.7 |

- Small marks save a third of the marks' bytes. Their gain in time, and that of change 2, is within the noise.
- Writing the replies beside the mark takes a quarter off the slow waits, which are those of the barriers with large replies.
- **Marks side by side lost,** against our guess that the queue was the largest part. At this load a mark weighs 400 KB. Each also repeats those that are on their way, so the bytes more than doubled, and this store was already the limit.

On a store that is distant but has room, overlap wins. In virtual time, with 30 ms for each request, the longest of 500 waits is 90 ms (`marks/overlap.rs` in the lab), where marks in turn would allow 120.
So marks now overlap only while those on their way weigh under 256 KB, or are late. Under the load above that should behave as the row "1, 2 and 4". **That rule came after the measurements, and was not timed on real stores.**

The first pace went by the mean time of a mark alone. When the store slowed suddenly, six marks left at once and the seventh waited for them: 108 ms in that test. The gap now doubles with each mark on its way.

In the simulator's model (`simulate-fleet`, seed 0), a clean full-size job went from 3.84 s at a44c9d3 to 3.42 s, and one of 2^22 gates from 2.50 to 2.13 s. A few unrelated commits lie between those builds.
With a false opening the slowest full-size job went from 4.94 to 4.58 s. That is 1.09 and 1.17 s more than a clean one, so `a_false_opening_costs_at_most_a_second` misses its limit both before and after.

## What is left

The limit turned out to be [in Garage](garage-transactions.md), and the wait is now about 60 ms. [Fewer barriers](fewer-barriers.md) lost. This is how it looked before:

Such a job makes about 17 PUTs of 6 MB together: five for its upload, three for replies (2.4 MB), five for the archive and three marks. Garage makes several synced writes for each object over 3 KB, and more to delete it.
We think that the waits are now mostly its queue, so fewer objects and bytes should gain more than another order of writes. Not built:

- Runs could share objects for replies and for the archive.
- Replies of up to 96 KB ride in their record, so they are written twice to etcd and at least twice in marks.
- Fewer barriers.
