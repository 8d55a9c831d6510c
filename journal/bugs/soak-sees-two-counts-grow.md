# The soak test fails on a busy machine

**Found by** two runs of `scripts/soak`, on eight cores that other work could use too. In both, all 2,880 proofs verified and blame was exact. It is open: no run has passed since 0ea461ea, and none has had a quiet machine.

| record | the machine's load | what failed |
|---|---|---|
| [69b2e75c](../../results/soak-69b2e75.json) | over 50 near the end | Proven workers in etcd, 1,586 to 1,688. The leader's open files, 92 to 101. |
| [5e98aba9](../../results/soak-5e98aba.json) | 36 to 236, and highest in the last quarter | Thirteen quantities, with the leader's files among them. Proven workers were level. |

Beside the second run we listed the proven workers and the leader's sockets every five seconds.

**Proven workers do not leak.** No worker was still listed 608 s after it had left, and the rule is ten minutes. The soak replaces about 970 workers in that time, and each has two keys if it lived to do verified work.
So the count stays under 2,000. That share was 85% in the second run, and would have been 82% and 87% in the first. We did not establish what moves it.

**The leader's files were idle connections to the bucket.** Those were usually 48 and reached 151, while the service was up to 24 jobs behind. They stayed for 90 s after it had caught up, since the pool kept each for that long, and looked only as often.
A passing stall so filled more than the tenth of a quarter that the soak allows. The first run has the same shape: a step of 19 files that lasted for nine samples.

**Fix, for those.** The pool now keeps an idle connection for 15 s. The cost is a new handshake after a longer pause. The soak has not been run with this.

**The other twelve** rose with that same backlog. If the samples end before it, at 27 minutes, only one fails: Garage's disk beyond its live blobs, 336 to 364 MiB.
Empty folders are enough to explain that. Garage never removes a block's folder, and a node had 38,031 of the 65,792 that it can have. At 4 KiB each they take 149 MiB, and stop at 257. They fill too slowly for the soak, so it may fail for them on a quiet machine too.

A worker's `earnings.jsonl` also grows, by 2.3 KiB a job, which is just within what the soak takes for noise. The manual now lists both. We did not change the soak.

**Test.** `a_connection_that_is_no_longer_used_…` in the store's `blobs/link.rs`, and `scripts/soak`, outside CI.

## A third run, on 97384387

The load was between 35 and 230, and other work shared the disk. All 2,880 proofs verified, and blame was exact. Seventeen quantities failed.
After 23 minutes Garage refused writes for a minute or more, while etcd reported a slow disk. The leader made way, and the service fell at least 134 jobs behind. The former leader then counted as a follower, with 205 MiB, and proven workers rose from 1,450 to 2,670 under the new one.
If the samples end before that, nine quantities still fail, as the median job had slowed from 0.5 to 2.8 s. With no backlog the leader had 200 MiB after 6 minutes, 190 after 12 and 285 after 22. **So this run does not rule out a leak.**
