# Where the pause of a takeover goes

**The problem.** The target allows 45 of 4,500 batches over 10 s, through a killed leader, a killed member of the store and a starved leader. At 15 batches a second, each second of pause delays about 60 of them.

**The method.** The taped load with `--outages`, scaled down to 300 workers and 3 to 6 batches a second, on lightly optimized binaries. The machine had a load average of 90 to 140 on 32 cores. So the order of events in the logs is sound, and the times are upper bounds. No quiet run was made.

| seconds, in three runs | SIGTERM | kill |
|---|---|---|
| Storing the bodies | 0.07 to 0.6 | |
| Until another leads, with its opening | 0.09 to 0.34 | 0.6 to 0.8 |
| Until the workers have joined it (one run) | 0.3 | under 0.1 |
| The scheduler's wait for more to join, by its rule | 0.3 | 0.3 |
| Its wait for missing workers, by its rule | 0, or 1 to 10 | the same |
| No proof in all, in the two runs before the changes | 2.3, and one not read | 2.1 and 2.6 |

The clients' back-off is at most 0.2 s, and only the calls in flight are sent again. Killing etcd's leader and a Garage node paused proofs for 1.5 to 2.0 s in three runs, and ended no term.

## What changed

**The wait for missing workers grew with the service's age.** We found that by reading, and no short run shows it. A job in its first barrier has no recorded workers, so it waited for all proven ones: 20 s times the share that is missing. A worker that has left stays proven for ten minutes.
With the target's churn of one worker a second, that is 1.1 s after a minute, 3 s after three, and 7.5 s after ten. A later job waited a second for any one missing worker.

Our first cure ended the wait once no proven worker had arrived for 40 s over the number that were back, and at least 0.3 s. [That narrowed P45](reviews/fleet.md#finds): a worker that was half a second late had its steps computed again.

| option | result |
|---|---|
| Go back to the old wait. | The pause grows to 7.5 s again. |
| Take a worker off the proven when it leaves. | A restart would cost it its standing. |
| The old leader hands on its list of workers. | A killed one hands on nothing. |
| **Record on a proven worker that it has left, and that it is back.** | Chosen. It costs one small write for each, within 0.2 s. |

The old wait is back, for all who have not left. The old leader has already asked others for what a leaver owed, so no crash repeats that. A leader that hears nobody records nothing, since it may be the one that is cut off.

A worker that dies during the takeover is still awaited for a second, and under the target's churn most takeovers have one. Since [bodies stay in memory](bodies-only-in-doubt.md), nearly every run is asked again from its first barrier, and so waited for the whole fleet. Now a run awaits the signers in its journal. One with no journal goes on once those who are back have begun all its requests.

**A stopping coordinator closed its ports first,** so nothing advanced while it stored its bodies. It now closes them after it has resigned.

Neither gain was timed. In two runs with both, the longest pauses were 2.3 and 2.7 s around SIGTERM, and 3.1 and 3.8 s around a kill. Each began over a second after the blow. Those runs had fallen behind before it, the second to a median of 15 s, so they show no gain and no loss.

After SIGTERM, in two handovers with 300 workers at a load average of 200, another led 0.31 s after the resignation, and the workers had joined 0.17 to 0.24 s later. The first proof came after 1.2 and 1.7 s. So **the aim of 0.5 s is missed,** by the opening, the 0.3 s of quiet and a job's last barriers.

## What we did not keep

A job whose workers are all back need not wait the 0.3 s for the rest of the fleet. But a chunk may have moved since the last barrier, to a worker that the journal does not name. Its step would be computed twice, against P45. So a planned handover still costs 0.3 s more than the workers' round trips, and misses the aim of 0.5 s.

## A wrong guess

In two runs latency rose six seconds after the store's member was killed, and we suspected Garage. In a third it was level before and after the kill, in a fourth it fell, and in a fifth it rose again. The machine had no idle core at those times.

A last run had timers on time, at 3 batches a second with no straggler or churn. The median was 1.6 s, and stayed there after the member was killed. That blow paused proofs for 1.9 s, and the slowest batch took 3.2 s. A killed leader paused them for 2.0 s, and the slowest took 2.5 s. Chance alone leaves such gaps at that rate.

## All lost replies at once

On real machines a change of leader still [stopped a busy cell for 3.3 s](the-target.md#the-tenth-question). We traced three with 250 taped workers at 3.5 batches a second, at a load average of 160. So again the order is sound, and the times are upper bounds.

| seconds after the blow | a kill | SIGTERM | a kill |
|---|---:|---:|---:|
| The old leader has resigned | | 1.3 | |
| Another leads | 1.9 | 2.0 | 0.7 |
| 98% of the workers have joined | 2.3 | 2.5 | 1.1 |
| The first inherited job gets new work | 3.6 | 4.1 | 5.4 |

The longest part came after the workers were back, while they stood idle. Each run waited for the fleet to gather, and then asked for its lost replies one barrier at a time. Every such barrier took its farthest worker's round trip. The core thread also checked each reply's signature again, though the gateway just had.
A planned handover avoided that by storing all bodies, for which it used its whole second. The next leader then read them back.

| option | result |
|---|---|
| Store bodies earlier. | It puts ten PUTs a job [back on the bucket](bodies-only-in-doubt.md). Not built. |
| Let the scheduler ask several barriers of a run. | All its books have one barrier for a run. Not built. |
| Workers send their cached replies with the hello. | It changes the protocol. Not built. |
| **Ask for them beside the scheduler, as each signer joins.** | Chosen. |

The journal has each barrier's query and signers, so all requests are known as the run is loaded. That includes the open barrier's. A worker is sent only those that its hello lists. So it computes nothing, sees no new challenge, and need not wait for the others to gather. The run holds each reply until its barrier opens, and then checks it like any other. The scheduler still asks for whatever is missing.

A leader that has a standby now stores no bodies as it hands over. A worker that leaves just then has its chunk computed again, as after a crash.

| the model: what a kill adds to a job, s | early in the job | halfway | late |
|---|---:|---:|---:|
| Before | 0.62 | 1.76 | 2.17 |
| After | 0.47 | 1.04 | 1.36 |

That is `simulate-fleet --scenario failover --jobs 3 --workers 64 --chunks 512 --log-chunk 15`, in virtual time. With 128 chunks most replies lie in their records, and one job of five gained 0.1 s.

On real processes both builds ran side by side, once, with 250 taped workers at 2.5 batches a second. The load average was 220, and both fell behind, so **this shows a gain and not its size on a quiet machine.**

| seconds after the blow: before; after | a kill | SIGTERM | a kill |
|---|---|---|---|
| The old leader has resigned | | 1.1; 0.2 | |
| Another leads | 0.9; 1.3 | 1.8; 0.6 | 0.7; 0.8 |
| 98% of the workers have joined | 1.4; 1.9 | 2.6; 1.2 | 0.9; 1.0 |
| Half of the inherited jobs have new work | 4.3; 3.7 | | 2.7; 2.3 |
| All have | 5.9; 5.1 | | 4.0; 3.0 |
| The longest time with no proof, within 15 s | 10.3; 6.5 | 7.1; 4.4 | 7.1; 2.9 |

**What is left.** A kill is noticed after 0.5 s, which is two heartbeats. A shorter wait would let a standby that only lacks a route to the leader unseat it. Opening a term took 0.2 s at best. The hello and the replies each take a round trip of the farthest worker, and new jobs still wait 0.3 s for quiet.
With workers 180 ms away, a handover thus takes at least 0.6 s before a proof's last computation. **So the aim of 0.5 s cannot be met** unless workers greet a standby before it leads.

## The wait today

A new leader reads who is banned, who is proven and who has left, and measures costs again. It assigns nothing until workers have stopped arriving for 0.3 s.
A run also waits for those whom its journal names, or else for all proven workers, unless those who are back have begun all its requests. Nobody waits for a worker that had left. After each arrival the wait is 20 s times the share that is still missing: at least one second, and at most ten in all. A job waits at most half of its tenant's [target](../docs/scheduling.md#shares-and-targets), or one second if this leader acknowledged it.
Each worker lists up to 256 requests that it has answered or has in hand, and gets those back, even if it returns after that wait. So a change of leader repeats only the steps of stragglers that miss the wait. Any other chunk returns to the worker that last answered for it. Where the journal names nobody, a worker's own claim is heeded, up to twice its share.
