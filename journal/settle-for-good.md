*Partly replaced: [a challenge now waits for digests and signatures in etcd](barrier-waits-for-etcd.md), and not for bodies or marks.*

# Blame without replicas

## The problem

A lie changes every later challenge, so it costs the barriers after it. Replicas were meant to bound the number of such attempts. But colluders lie only where they hold every seat, and each replica is a cold worker.
On 32 machines with 8.2 million gates, a colluding fifth cost one job 39 s, and the one attempt with replicas took 19 s of that.

## The options

| option | a colluding fifth, on those machines | |
|---|---|---|
| Replicas from the third attempt (7abaf52) | 39 s, in 4 attempts; 5.5 times its clean job | |
| **No replicas. From the second failure on, the leader settles a barrier for good** | 5.0 and 5.4 s, in 2 attempts; 1.7 times its clean job | Chosen. |

Replicas were to stay only if they won by a fifth. The second row also has the new scheduler, which keeps juniors out of a rerun, so it does not isolate the change.
An earlier trial that only switched replicas off took 30, 7 and 29 s, against 29, 31 and 36. The worst case is now `B + 2` attempts in place of about four. Colluders who are all senior do reach it: 27 to 29 s in the model of 2^25 gates.

## Making "for good" true

The old thorough blame did not quite settle a barrier. It stopped at the first test that found a liar, so a false helper column with a sum to fit could hide behind a visible lie, and later take the run back. That allowed about `2 B` attempts.

| how to be sure of the first two barriers | cost for the leader | |
|---|---|---|
| Recompute every chunk's first round | about a quarter of a proof, once | Too slow on four cores. |
| Only check that the helpers' sums cancel | nothing | **Wrong.** It shows that the committed witness is *a* valid one. A colluder can change a cell that nothing constrains, pass, and later fail on purpose, which takes the run back to the first barrier. |
| **Test every chunk's wires once, and check that the sums cancel** | deriving each chunk once | Chosen. Given true wires, cancelling sums show true helpers. |

These were argued, and only the last was built.

## It was still not for good

An independent review broke that argument within minutes, on real processes: two workers made a good job fail as `inconsistent_witness`. We had taken the challenges to be unforeseeable, but they are hashed from the *sum*.
One worker lies in ways that change no challenge, and so learns them all. Its accomplice then adds `t(t − 1)(t − r)` to one chunk's round and takes it from another's, and lets only the second be found.
The barrier was marked as settled with a lie in it. Replay skipped settled barriers, so at the next failure it found nobody.

| option | |
|---|---|
| Challenges with a secret of the leader's | The proof would no longer be the same bytes on every run. |
| When a settled barrier is wrong again, compute it for every chunk | Up to `2 B + 2` attempts, with a tenth to a quarter of a proof on the leader for each barrier. |
| **Trust no barrier to be settled, and let attempt `B + 2` ask no worker** | Chosen. The bound now holds by construction, and the count of settled barriers left the journal. Replay always starts at the first barrier. |

A job fails as inconsistent only after every chunk's first round has been computed again, and that argument holds for any challenge.

## Making an attempt cheap

- **The run does not wait for all the evidence.** It waits for up to four trials. Other suspects get no work, and are tried one at a time while the job goes on.
- **After a false opening, only the last barrier is asked again** for the convict's other chunks: 0.6 s in the model, where it cost nine barriers. The plan had been to ask for all their steps at once,
  which needs several open requests for one chunk. This is a guess, and a wrong one costs one more barrier and a round of blame.
- **The same guess for every barrier lost** (e843aba). It saves a barrier or two when it is right. But on real workers, two of three liars that sent garbage had an earlier lie in a chunk that was not replayed.
  Those jobs took three attempts and 2.5 to 3.1 T, where two attempts take 1.9 T.
- **Blame became a state machine inside the run,** and that brought a bug: a job that was cancelled during blame dropped the run, and the liar with it. An older test caught it. Blame that has begun is now finished.

## The journal

Each barrier's replies used to be in the blob store before the next challenge left, which took 20 to 110 ms a barrier on those machines, and up to 2 s while uploads filled the store.

| what must be durable first | |
|---|---|
| The sum | A crash loses the replies, so blame would have gaps and honest workers would lose pay. The last barrier of the sum-check has no sum, either: its answers are laid side by side. |
| A digest of the next challenge | After a crash, a worker that changes its answer changes the challenge, and nobody knows which worker it was. |
| **A digest of each answer: 16 bytes a chunk** | Chosen. Lost replies are asked for again, from the workers' caches, and one that differs is replayed. |

The gaps between barriers are now about 10 ms. The price is that a lie whose reply is lost in a crash goes unpunished. The journal also became append-only, which removed the list of rewinds.

The simulator found one bug in this. Two trials convicted the same worker, the second left the evidence to the first, and its run went on before either verdict was durable. The second now waits.
