*Replaced by [a backstop under plain placement](backstop.md), and by [the event-driven scheduler](event-driven-scheduler.md).*

# A scheduler that believes no worker

**Problem.** Workers who signed nothing false could hold a job for as long as they liked. One that reconnected every 50 ms was never late, and a
third of the fleet answering in late groups took successive jobs from 1.5 to 127 s. Each rule of the old scheduler had been added for an honest
fleet's sake, and took something on trust: a claim, a reported time, or the latest 32 overruns.

[The rules](../docs/scheduling.md) were written afresh from one question: what does this input gain a worker who chooses it?
Figures here are from the fleet simulator, which has no noise but its own, so small differences are real there and may not be elsewhere.

## Two designs

We considered holding requests in the leader, and sending each worker only its next one. That needs no forecast of queues. But a chunk's state
stays with one worker for nine barriers, and at 200 ms a round trip a queue of one leaves it idle. It was not built.
What was built keeps the old idea that the earliest offer wins, and makes that offer the deadline.

## Each heuristic out in turn

Mean job in seconds, 2^22 gates on 24 workers, 20 jobs on each of three seeds; `market` has 200 jobs on each of six. "Far" is 64 workers 80 ms away.
The switches are in 5cf4c48 and 23284a3, as `SHARDPROOF_WITHOUT`. The first table is from an earlier state of 5cf4c48, with 150 jobs in `market`, on three seeds.

| without | what changed | kept? |
|---|---|---|
| measured speeds | `uneven` 2.30 → 2.65, `staircase` 2.44 → 3.40, `market` 8.7 → 12.2 | yes |
| moving queued requests | `market` 8.7 → 10.6, noisy `clean` 2.07 → 2.18 | yes |
| a price for misses | `straggler` 2.18 → 2.61, `rejoin` 2.26 → 2.97 | yes |
| keeping strangers out of reruns | `spoilers` 3.9 → 7.6 | yes |
| the horizon, within which offers are equal | far `uneven` 3.18 → 3.33, slowest 3.43 → 3.88; but `straggler` 2.18 → 2.05 | yes |
| knowing who last decoded a chunk | noisy `clean` 2.07 → 2.21 | yes |
| booking instant answers as work | `grab` 3.45 → 3.69 | yes |
| sparing other runs at a first miss | `market` 8.7 → 9.5 | yes |
| charging preparation for each running job | `market` 8.7 → 9.6, in a run that a fault of the model stalled | yes, on weak evidence |
| a third of the price at the first step | noisy `clean` 2.07 → 2.11, `grab` 3.45 → 3.64 | yes |
| keeping a price longer each time | `rejoin` 2.26 → 2.41 | yes |
| doubling hedges, and giving them to proven workers | the worst attack found, 4.2 → 5.1 s | yes |
| the cap on a worker's share | `grab` 3.45 → 3.53 | yes: it alone bounds claims after a change of leader |
| forgetting slowness | `uneven` 2.30 → 2.25: better without | slowed from 8 to 60 s. Without it, a worker once mistimed is shunned for good |

| without | `market` mean, slowest | kept? |
|---|---|---|
| nothing | 7.49, 18.2 | |
| counting work that other runs will want | 7.37, 18.0 | no |
| moving only to idle workers | 7.26, 18.2 | no |
| hurrying only what holds the barrier up | 7.43, 17.8 | no |
| allowing for one request out of order | 7.28, 18.9 | no |
| all four | **6.76, 16.8** | |
| and a price for each later barrier | 6.66, 16.0 | no |
| and charging a hedge's preparation twice | 6.53, 15.8 | no |
| the old scheduler | 7.62, 17.6 | |

Reported computing times and the learnt allowance for noise went by rule. The queue of runs and prefetching were not varied: no worker steers them.

**Wrong guess:** that the heuristics which had each fixed a real collapse would still be needed. Two of the four above were such cures. Together they now
cost a tenth. We have no run on a noisy real fleet that shows the collapse does not return. In the simulator, at its highest noise, 8% of requests are hedged.

## What failed on the way

- **Only requests with every key at hand voted on a step's cost.** With small caches none did, the step was never timed, and three tests of hedging failed. Now all vote, less their download.
- **A miss was priced at its whole lateness.** Under `rotating`, most of the fleet was soon priced out and the rest took everything: 7.4 s a job, against 3.6 before.
  It is now priced at what it cost, which is the time until the hedge, and one punctual step ends the doubling: 3.46 s against 3.57.
- **A seat that nobody could take hung its job,** when every other worker was a replica for it. The full simulator found that at seed 17.
- **A new leader gave a chunk away** if its holder came back 300 ms after the others. That was old, and had failed a test of crashes once under load.
- **A hang in several variants was the model's,** which dropped a reply while an earlier barrier's was doubted.

## What an independent review found

Five holes, each shown with a worker of its own, of up to 15 times a clean job: see [the reviews](reviews/README.md). All were places where the argument said "a request goes to the earliest
promise" or "a third of the fleet", and the code had a way round: an unasked reply, a lie that cost no attempt, a drawn seat, a vote among few, and a new key that claims a chunk.

The last check of the promises found two hangs, in the full simulator (seeds 731130533 and 733184914). In both, a silent worker held a seat, and a second silent worker's offer was
never worth taking. That offer's being there shut the other ways out: asking again a worker that had handed the seat back (5efc9fd), and going on with the replies at hand (8858a62).
We had assumed that any offer meant progress.

## What the search found

On 24 and 64 workers, 1.9 and 2.9 times a clean job. On 256 it found **4.6 times**, over the limit: claim a link of 1 MB/s, and fall silent. We had argued that a slow link only loses
requests. But the first step charges a third of a download, so the offer could win and bring its whole deadline with it. Deadlines now allow for a third of the median link at least,
and that tactic takes 1.7 times. The worst that the search then found at that size is 2.5 times.

## What is left

- `market` misses its target in the simulator: 1.59, 1.73 and 1.86 times the ideal queue's p99 on three seeds, against 1.5. Faults add 30 to 40% to the work, and the ideal queue has none.
- `spoilers` on 256 workers takes 4.9 clean jobs until its 51 colluders, who start out proven, have been convicted one by one.
- Prices die with the leader. With a leader killed in every job, `rejoin` takes 6.5 s where it takes 2.5 s.
