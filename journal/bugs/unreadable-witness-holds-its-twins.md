# A witness that gives errors holds up its twins

**Fixed for a job that is live. Still open for the receipt that follows one that has ended.**

**Found by.** [The check of the promises](../reviews/promises.md), with seed 666203 on the embedded store. An earlier run, with seed 735725, had lacked such a receipt too, and was not traced.

**How it showed.** Both copies of a pack gave EIO for good, and the job's proof failed. Blame needed that pack, so the job stayed live, and named the blob as the manual says. Three more things then waited:

| what waited | promise |
|---|---|
| The same witness, sent under a new number. It was queued as a twin for 197 s, until the first job was cancelled. It was then proved in 0.2 s. | P71, P76 |
| That twin's receipt, which had not come 100 s later. | P50, P54 |
| The verdict on the liar, although it was connected and had the slices. | none: P117 is about a slice that is destroyed |

**Cause.** An error proves no loss, so the first job goes on. Only its own submission mended its pack, and a twin takes over only from a job that has ended. Workers are asked for slices only once those count as lost.
The twin's receipt follows the audit of the earlier run, which waits a day for a pack that gives errors.

**Fix.** A twin with the same witness holds the very slices that the job lacks. Every 2 s, if any blob is unreadable, the leader looks for such a pair, and writes the job's packs again from the twin's.
The first run then goes on, so blame has its slices, both batches take its proof, and there is one receipt.

| option | why not |
|---|---|
| Mend when the twin is submitted. | A blob is unreadable only after 20 s of errors, and a twin may come before that. |
| Fail the job, so that the twin takes over. | Errors may pass, and P76 lets a true witness fail only if its bytes are gone. |

**Still open.** If the job ends before it is mended, as by a cancel, the next run of its statement is proved, but that receipt waits for the earlier audit, for up to a day. That breaks P50 and P54 for so long.
Deleting both copies of the pack ends the wait. Left to try: an audit whose slices give errors could take a stand-in, as it does for lost ones, without giving up its own.

**Not mended by a twin:** a job with another witness of the statement, or one whose manifest is unreadable in both copies and differs from the twin's. It names the blob, and its twins follow it until it is submitted again or ends.

**Tests.** `a_twin_that_waits_already_mends_a_pack_that_gives_errors` and `a_twin_that_comes_later_mends_a_pack_that_gives_errors`. `nor_the_receipt_of_a_later_batch_with_its_statement` is expected to fail.
