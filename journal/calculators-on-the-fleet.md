# Calculators on the fleet

*Replaced by [no lots](no-lots.md).*

## The problem

A batch of JSON inputs was [calculated](calculators.md) by its tenant or by the leader. For 2^25 gates of `payments` that took the leader over 20 core-seconds, which is as much as the whole proof takes the fleet.
At 15 batches a second the leaders would need over 300 cores. So the work has to go to the workers, and these must stay true:

- Only a signed false message convicts, and a tenant's calculator cannot frame a worker.
- No job fails on a worker's word, and no challenge leaves until whoever caused it can be convicted.
- Every wait has a bound, and a hostile calculator cannot drain the fleet.

## The design

**Workers calculate lots before the acknowledgement, and the leader examines each answer.** The true slices fill an ordinary upload. So runs, journals, blame and the scheduler do not change, and no false slice ever meets a challenge.

- **The tenant states the public values.** Otherwise a liar could calculate other inputs, and the proof of its statement would verify. Two workers who agree show nothing, since identities are free.
- **An answer is true if it is any witness of that statement.** The judge checks gates and wiring from the shards, and runs no WebAssembly.
- **A worker makes the judge's check before it signs.** Slicing alone would not do: it checks the kept R1CS, and a hostile circuit's gates need not follow from that.
- **A worker signs no refusal.** It hands the lot back, and the leader calculates it. So only the leader's own calculation fails a job, in circom's words.
- **A lot goes to one worker, which has compiled the calculator already.** A lot of no witnesses has it compiled, and no batch waits [over a second](bugs/new-leader-compiles-again.md) for that.
- **Lots run at a low priority,** beside the steps of proofs. So they make no step late, and the scheduler need not know of them.

## What it gains

`circuits/make.mjs payments made --size 10 --witnesses 32`, and then `scripts/time-inputs made --witnesses 32`. That is 34.6 million gates, from Python on two cores to a proof.
The tenant, one coordinator and 24 workers shared a quiet machine of 32 cores. There were three runs, and each sent both kinds of call.

| | wall, s | the leader's CPU, s |
|---|---|---|
| No statement: the leader calculates | 4.97, 5.58, 5.29 | 26.9, 28.8, 26.3 |
| Stated, the first batch, while workers compile | 7.66, 7.56, 7.23 | 35.1, 33.8, 32.1 |
| **Stated, the twelve later batches** | **5.46 to 6.13**, median 5.68 | **5.2 to 6.5**, median 5.9 |

So the leader does about 0.22 of the work, proving included. The batch is no quicker here, since 32 lots take two turns of 24 workers, just as they do of the leader's 16 threads.
The aim was 6 s, and one batch of the twelve missed it. At 15 batches a second six leaders still need about 15 cores each, where they needed 68.

With one witness examined at a time, a busy machine with five workers gave 3.8 to 7.2 core-seconds against 22.7. In a profile, deriving the values in scalar code was 45% of the leader's time, and the rest of the examination about 20%.
So replies now wait up to 100 ms for others, and eight witnesses share a vector. The table has that change. **Its gain by itself was not measured,** and the ratios above do not show one.

## The options that lost

| option | why not |
|---|---|
| Judge by replaying the calculator, as [the first design](reviews/fleet-calculators.md) did. | It needs our own fuel, a count of frames, a version of the host, and an interpreter against bugs in the compiler. All that only convicts for another true witness, which harms nobody. |
| Acknowledge the inputs, and make `calculate` the run's first barrier, unchecked. | It would save the examination, and shorten the call. But a stale lot then costs a whole proof and the dearest blame. Slices would have to be journalled with their signatures, and each new leader would run hostile code for an acknowledged job. It was not built. |
| Let the scheduler place and hedge lots. | Its backstop copies an endless calculator over the fleet. A slow one marks honest workers as late, and an accomplice of the tenant gains their standing. |
| Compile on the way to the first lot. | That takes 10 to 20 times as long as a lot, so a worker who sits could hold a batch for as long. |
| Pay by fuel. | Cache misses make one instruction a hundred times another. Pay follows the CPU time of [a witness that the leader draws](lots-pay.md), and a worker's time follows its latest calculation. |

## The review's findings

| finding | now |
|---|---|
| 1, 2: the engine or the host frames a worker | No verdict depends on either. |
| 3: slow for its fuel | A lot gets four times its paid time, and 2 s. |
| 4: an accomplice | There is no second copy. A miss only keeps that tenant and that worker apart, for 10 s, doubled up to 43 minutes. Each 32 answers undo one doubling. |
| 5: unpaid compiling | One tenant gets a tenth of a worker's time for it, after a burst of 12 s. Cancelling a lot keeps the machine code. |
| 6: free keys send lots to the leader | Proven workers are asked first, and all others share one record for each tenant. |
| 7: waits and ends | Nothing is acknowledged, so a crash runs no code again. A lot waits 30 s for a worker at most, and has at most 255 witnesses. |
| 8: the cheapest lie gets the dearest blame | Every lie costs one more examination, and one lot at the leader. |

## What we nearly got wrong

- **Several true answers break the market's contract.** Judges vote for a request's true answer, and whoever signed another is slashed. A coordinator could give one lot to a liar and to an honest worker, and use the votes against both.
  So a reply to a lot signs, as its request, a hash of the lot and of that very answer.
- **A batch whose last input is wrong pays for none of its lots,** and a tenant could send such batches for ever. Each now counts as a miss with the whole fleet.

## What is left

- A span's receipt pays for no lots, so [the leader calculates](bugs/lots-go-unpaid.md) the batches of `span --only`.
- The wanted cores count no lots, and a fleet with no idle time sends them back to the leader.
- The simulator's tenants send no inputs. The lots' state machine has tests of its own in virtual time.
