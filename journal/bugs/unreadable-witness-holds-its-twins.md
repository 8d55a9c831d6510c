# A witness that gives errors holds up its twins

**Still open.**

**Found by.** [The check of the promises](../reviews/promises.md), with seed 666203 on the embedded store. An earlier run, with seed 735725, had lacked such a receipt too, and was not traced.

**How it showed.** Both copies of a pack gave EIO for good, and the job's proof failed. Blame needed that pack, so the job stayed live, and named the blob as the manual says. Three more things then waited:

| what waited | promise |
|---|---|
| The same witness, sent under a new number. It was queued as a twin for 197 s, until the first job was cancelled. It was then proved in 0.2 s. | P71, P76 |
| That twin's receipt, which had not come 100 s later. | P50, P54 |
| The verdict on the liar, although it was connected and had the slices. | none: P117 is about a slice that is destroyed |

**Cause.** An error proves no loss, so the first job goes on. Only its own submission mends its pack, and a twin takes over only from a job that has ended. Workers are asked for slices only once those count as lost.
By reading, the twin's receipt follows the audit of the earlier run, which waits a day for a pack that gives errors.

**The remedy** is to submit the witness again under the first job's number, or to delete both copies of the pack.

**Left to try.** A twin's upload could mend the pack, and slices that give errors could be recalled as keys are.

**Test.** None in CI. `scripts/check-promises --embedded --faults bad-blobs --only pack` shows it when a liar meets the damaged job.
