# Early steps of an upload that got no run had no line

**Found by.** A reading of the manual, which admitted it.

**How it showed.** Workers commit to each chunk's wires while the witness arrives. If the upload was then deleted or expired, they were paid nothing, and a liar among them was never named.
The same went for an upload that *was* submitted, if its witness was flawed, a twin or a rival upload came first, or its job was left to a span.

**Cause.** A run was put on record with its job's acknowledgement, and only a run on record gets a receipt.

## What the early start is worth

The simplest cure is to ask for no work before the acknowledgement. We had decided to take it unless it cost a job of 2^25 or 2^30 gates over 5%.

These figures are from the fleet model, with 128 workers of two cores, 20 to 180 ms away. Each cell is the median of one seed's jobs, for seeds from 0 on.

```
shardproof-lab simulate-fleet --scenario clean --jobs 5 --upload-ms 500 --seed N [--late-start]
shardproof-lab simulate-fleet --scenario clean --jobs 2 --upload-ms 19000 --chunks 1024 --log-chunk 20 --seed N [--late-start]
```

| gates | upload | with the early start, s | without, s | cost |
|---|---|---|---|---|
| 2^25 | 0.5 s | 3.40, 3.47, 3.44 | 3.71, 3.66, 3.76 | **8%** |
| 2^25 | 2 s | 5.02, 4.90, 4.94 | 5.20, 5.20, 5.17 | 5% |
| 2^30 | 19 s, as on real machines | 48.5, 48.6 | 53.4, 53.6 | **10%** |

So it stays. An earlier run of the model had shown 2% and less, with one seed and three jobs, and with every loaded run still counted as resumed. On 32 real cores, starting at the submission cost 4% at 2^22 gates with an upload of 0.25 s.
For the figures above, only an inherited run counted as resumed, as it would with no early start. That line must not stay: the run of a recovered upload is not inherited, though its first barrier was asked, and `crash_points.rs` then finds `wires` done twice.
The model's witness arrives in eight even parts, each of whole chunks. A batch that is one stack of witnesses completes no chunk until its last witness has arrived, and gains less.

## Fix

The answers are recorded as a run that is over, and are audited and paid like those of a cancelled run. Our first attempt at that had failed on the first two of these points.

| difficulty | what we did |
|---|---|
| A market pays an id once, and the upload's lots have the same id. | One record has both. It waits until the upload and its tab have both ended. |
| The batch has more receipts than tries, which the checker refused. | The simulator now tells the checker which runs are an upload's, so its count stays exact. A record of real processes cannot tell, so there a receipt with only lines of the first barrier may be an upload's. |
| An upload whose work was stopped can still be submitted. | Its job then takes a fresh id. The record waits for the upload's end, so that a new leader, which knows nothing of the stop, never uses an id twice. That needs no new field. |
| The audit needs a list of the slices. | A task stores a manifest with only those that were answered for. |
| Workers get light slices from the leader's memory, and their pack may never be stored. | The same task stores those slices. |
| A full bucket may have no room for that until this very upload is deleted. | The task gives up after five minutes, and the upload's lots are then paid alone. |

**A second gap.** A run that failed for its witness dropped its open barrier, so the true answers of the other chunks there had no line either, in any job. The run now keeps them.

## What else was tried

| option | result |
|---|---|
| Start no work before the acknowledgement | See above. Eleven tests of the core also take their requests from early work. |
| Start the first barrier at the submission, while the job is being committed | A new leader started the run of a recovered upload as new, and so repeated `wires` after a crash, which breaks a promise. Four tests of `crash_points.rs` failed. |
| Replay the answers first, and record them as true, like lots | Not built. It needs no manifest, but a change of leader during a replay of minutes would lose the pay. |

**Cost.** A job whose upload is submitted in the usual way pays nothing. An upload that ends otherwise costs its tenant the steps that were done, and the leader a replay of them.

**What no fix can do.** Early answers are in the leader's memory until their upload ends, like those of any open barrier. If the leader dies first they have no line, unless the upload is submitted to the next leader, which asks again.

**Tests.** All of the coordinator's `early.rs`.
