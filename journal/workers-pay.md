# How a worker shows that it was underpaid

## The problem

A worker signed everything and was given nothing signed. It kept no record and could not read receipts. A line of a receipt counted as a chunk's rows,
though one step costs a thousand times another. And an independent review left two findings on who is paid.

## What the coordinator signs

| option | why not |
|---|---|
| Each assignment | Being asked is not being accepted. A worker could answer after the job and claim. |
| Each reply, as it arrives | Replies die with their leader, and the next asks other workers. An honest service would lose claims. It also puts a signature in each barrier. |
| A barrier, once its head is durable | The head has no workers' names. They are in the body, which may reach the bucket later or never. |
| A barrier, once its body is stored | A deposed leader's write can land after its successor has looked. |
| Only the worker's lines of the receipt | Sound and simplest, but it shows nothing if the receipt itself is short. Kept, as the payslip. |
| **A barrier, once its body is stored and the term is confirmed after that** | Chosen. |

These were argued, and only the last two were built. The confirmation is what every call to the leader already waits for, so `payroll` is just a caller that looks once a second.
The core only queues a pointer to each barrier's replies. A new leader does not accept what its predecessor stored, since it cannot know that the write was complete.
Such work still has its line and its payslip.

`no_crash_gives_a_worker_a_claim` kills the leader at many commits while bodies are on their way. With the wait for the body taken out, it fails.

Writing the argument down showed a bug, which we did not reproduce. A barrier whose body was lost twice could come back with its first workers, and was then taken to be on record.
But a later record of that barrier hid the first, so its lines were missing from the receipt. Only a barrier's latest record is now compared.

An answer is named by its chunk, its barrier and four bytes of its request. The attempt's number would not do: two leaders can disagree on which attempt first had a reply, and it would count twice.

No protocol makes a coordinator sign. One that takes answers and says nothing leaves no evidence, and [market.md](../docs/market.md#a-workers-claim) says so.

Notes have a gRPC call of their own, so no version changed, and the worker's core and the scheduler know nothing of them.

## What it costs

One build was run against the same with `payroll` asleep, on loopback and the embedded stores, on 32 cores that other work kept at a load of 25 to 220. The figure is CPU of the workers and the leader together.

| | with notes, each pair |
|---|---|
| 2^16 random gates, 4 workers, both builds at once | −0.6%, +0.8%, +0.1%, +0.8%. The leader alone: +1.0%, +3.4%, −0.9%, +3.4% |
| `payments`, 819,000 rows, 4 workers, both at once | +4.4%, −2.7%, −3.7%, +1.7% |
| 2^16 gates, 8 workers, one after the other | +1.1%, +4.5%, +4.5% |
| `payments`, 8 workers, one after the other | −2.4%, −7.6%, +5.3% |

The noise is larger than the limit of 1%, and the third row is above it. So we also sampled stacks for a minute of the soak, at 2^18 gates. Notes were in 9 of the leader's 3,933 samples, and in 8 of two workers' 7,124: 0.15%.
That leaves out TLS and the stores' work for two confirmed calls a second. The cost is two signatures for each worker and job, and one more each second, so it falls as jobs grow. A worker's record grew by 2.6 KB a job.

## Weights

`cargo bench --bench costs` gives nanoseconds a row, measured / weight, in chunks of 2^14 (2^13 with eight witnesses). [All the runs](../results/step-costs.jsonl) are from one busy machine with IFMA.

| circuit | wires | helper | rounds | open | weight ÷ measured |
|---|---:|---:|---:|---:|---:|
| `payments` | 1,243 / 1,200 | 831 / 774 | 686 / 679 | 1,180 / 1,130 | 0.96 |
| `payments`, powers of tau | 1,167 / 1,200 | 805 / 774 | 668 / 679 | 1,011 / 1,070 | 1.02 |
| `payments`, eight witnesses | 10,372 / 9,600 | 920 / 942 | 1,442 / 1,769 | 1,492 / 1,382 | 0.96 |
| `sha256` | 608 / 2,400 | 1,660 / 1,548 | 1,719 / 1,457 | 1,429 / 1,334 | 1.24 |
| `sha256`, eight witnesses | 4,335 / 19,200 | 1,566 / 1,884 | 4,738 / 3,715 | 1,731 / 1,838 | 2.15 |
| `curve` | 1,886 / 2,400 | 1,398 / 1,548 | 1,252 / 1,401 | 1,175 / 1,322 | 1.17 |
| `bigint` | 1,376 / 2,400 | 1,858 / 1,548 | 1,757 / 1,457 | 1,495 / 1,334 | 1.04 |
| `poseidon` | 1,691 / 1,200 | 854 / 774 | 683 / 679 | 1,171 / 1,130 | 0.86 |
| random values | 2,703 / 1,200 | 811 / 774 | 798 / 679 | 1,202 / 1,130 | 0.69 |

The weights were fitted to an earlier run of most of these circuits, so the table is no independent test. No halo2 circuit was measured. A last chunk that is partly empty is credited as a whole one.

- We first meant to use the plan's costs, which the scheduler starts from. They were 1.6 times too high on `payments`, and 11 times on the wires of `sha256`. They also halved with each round, where the first three steps cost about the same.
- The fleet's own times would follow the witness, but workers could raise them by being slow together.
- `costs` is in the signed text, so markets must upgrade. A second signature beside the receipt would have spared them, and could have been left off unseen. In the store it follows the signature, so the format kept its number.

## The two findings

**False helper sums were paid.** The sums are not in the proof. With the last barrier the leader now compares each chunk's sums with its first round, and treats a mismatch as a failed proof.
Blame then needs nothing new, and a new leader finds the same. Convicting after publication would save that job an attempt, but a crash in between would pay the liar. Any lie could cost an attempt anyway.

**A false helper in a failed attempt was paid, and could never be sampled.** It is real: `false_helper.rs` has it. A worker fits its sum to challenges that it foresees, and an accomplice's false wires end the attempt.

| option | |
|---|---|
| Compute the true sums of the liar's chunks, and test that all sums cancel (7a7871f) | It caught our attack. But it reads every chunk of a liar, which a test of the leader's cost forbids. And whoever foresees all the challenges can claim the true sum and fit the rounds. |
| Leave such lines `unchecked` unless they are sampled | One lie about wires would cost most honest workers their redone pay. |
| **Let the audit draw them with the samples that are left, and pay them unless it convicts** | Chosen. |

So this lie is now a risk and not a sure gain, but it is not always caught. It takes every other chunk's answers, which cost more than it saves. A job with false wires now uses its one sample for every eight chunks.

## The three notes

An `accepted` note has the costs in its `terms`, and one comes each second while the run goes on.
A `payslip` comes within a second or two of the receipt, or when the worker returns. The `first_receipt` of its `terms` holds the receipt's `began`, or zero.
A `closed` note also names the receipt at which the cell's feed ends.
