# Replies' bodies are stored only in doubt

## The problem

A full-size job wrote ten objects of replies, 3.4 MB in all, and each challenge waited for one. Only blame and audits read them, and a job that is proved at once has neither. With [the marks off the barrier](barrier-waits-for-etcd.md), this PUT was most of the wait that was left: 38 ms in the prototype, and 7 without it.

## The options

| option | result |
|---|---|
| Store each body, and do not wait for it. | It keeps ten PUTs a job, which are what loads the store. Not built. |
| Never store one. | Failed. Audits and late trials rebuild each request from the earlier answers. In the prototype, 16 of the first 85 tests of the core broke, and three hung. |
| Record the combined message, so that a new leader asks for nothing. | `table` and `open` are no sums, so the combiner would have to resume from a partial proof. Not built. |
| **Keep bodies in memory, and store them when they may be needed.** | Chosen. |

## The design

The record of a barrier has each reply's digest and signature, as it had before for the case of a lost body. Short replies still lie in the record whole. A run's bodies get one of three kinds of care, which only rises.

| care | from when | the run waits |
|---|---|---|
| kept in memory | its start | |
| stored | its end with no proof, or the stop of a coordinator with no standby | no |
| stored and awaited | any replay that may convict, blame, or a second attempt; always with `--mark-lag 0` | yes |

A body that the bucket refuses is given up once its run is proved. Until then each such run kept 7 MiB in the leader, and its receipt waited. Runs that end with no proof keep theirs, and 256 of those hold their tenant back.

An old run must not wait for its bodies. Runs grow old when the service is late, so the bucket would return to the barrier just when it is busiest.

A lost body used to be rare, and its path was allowed to be rough. Now every crash takes it, so it had to lose nothing.

- **Who is asked.** The new leader asked whoever it would have placed the chunk on. It now asks each reply's signer, also where a chunk moved in the middle of the run. The run counts as resumed until it reaches a new barrier, or the times of cached answers would be taken for those of real work.
- **The receipt.** Signatures did not say who had been late, so a later leader's receipt lacked the `late` lines, had `used` for `used_hedge`, and came in another order. The record now has them. A reply that comes back is then the same bytes as before, and needs no new entry.
- **The audit.** A request follows from all earlier answers, so one missing body left every later answer unchecked and unpaid. Each record now has the query that follows it. Our first plan put that beside the signatures, and missed short barriers after a long one, which have none.
- **A destroyed entry.** The body was a third copy of the signatures, and two tests of the prototype freed a liar without it. Those tests have no marks. A real leader mends the entry from the latest mark, and a test on real stores now shows that conviction.
- **Backups and new leaders** list a journal's folder once, and look for no body that is not there.

## Old runs

A run also stores its bodies once it is five seconds old, so that a long job cannot lose much. At first it stored them all. But when the service is late every run is old, and each then wrote nine objects and 3 MB beside its pack's 4.5.

| option | result |
|---|---|
| One object for a run's bodies, or for many runs'. | It keeps the bytes, which are most of what they cost Garage. It also changes the format. Not built. |
| Wait 30 s. | That only moves the point at which lateness makes work. Not built. |
| Go by a chunk's work, and not by age. | A thousand short chunks on four workers would never be stored. Not built. |
| **One body a second for all old runs together, the oldest first.** | Chosen. Long jobs pass few barriers a second, so they are still stored. Lateness costs a fixed amount. |

At 5 full-size batches a second on a starved machine, with taped workers and one run each, a job made 20.3 PUTs and wrote 8.0 MB before, and 14.5 and 6.1 after. The medians were 15 and 31 s, since the machine's load differed. The second run had four spoiled jobs against one, and those store every body.
Old runs now keep their bodies in memory until they end, which is 3.4 MB for each.

## What failed on the way

With 750 chunks on four workers, the new leader still had other workers compute replies that their signers had. A worker takes only 128 requests at once, and the scheduler moved the rest to whoever was free. A resumed run's chunks now wait for their signers, until the backstop finds them overdue.

A signer that fell silent was then waited for at every barrier that it had signed, though another worker had rebuilt its chunk at the first. The model's test of a mute worker under a new leader caught that: its slowest job took 11.6 s, against a limit of 10.2 and 6.8 at 507f417b.
The run now remembers who stood in for each chunk, and asks that worker for the rest. The slowest job takes 8.0 s. The stand-in must compute the chunk's earlier steps, which is the cost that P45 now allows.

## What it costs

After a crash, each live run was asked again from its first long barrier, which took a round trip for each, [and now takes one](takeover-pause.md#all-lost-replies-at-once). In the prototype, proofs paused for 3.9 s after a kill in place of 1.8, though the jobs that it hit were no later. **That pause has not been timed on the finished change.** [Its gain](barrier-waits-for-etcd.md) was timed together with the marks'.
If an entry is destroyed in both copies and in the marks, nothing reads the signatures in the entries after it. With stored bodies, the audit still judges those.
