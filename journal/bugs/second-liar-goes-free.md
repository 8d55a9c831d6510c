# A second liar in a spoiled attempt was not named, and could be paid

**How it showed.** One key lied about the wires of six chunks, and another lied later in one of them. Only the first was convicted. The second was paid as `redone` if its sample was a true answer.

**Found by.** An independent review of [an earlier fix](liar-hides-behind-a-convict.md).

**Cause.** A convict among a chunk's signers explained its failure. The first lie had changed the challenges, so the second request was never asked again, and there was no other answer to compare.

**Fix.** The audit puts the convicts' answers right, and runs the cheap checks again. A chunk that still fails has another liar, and is replayed. True answers come from the proof where the request is the same.
Otherwise the leader computes the convicts' steps or the others' steps, whichever cost less.

| option | why not |
|---|---|
| Replay every chunk that failed | One key could make that a whole proof. |
| Have the fleet answer the convicts' requests again | The challenges are known by then, so a colluder can make the chunk pass. |
| Stop after a few chunks for each key | Then either the liar or the honest workers in the other chunks get the wrong pay. |

Lies that pass every check are still found only by a sample. They take a worker who foresees the challenges, or a run that ends unproved.

**Tests.** `a_second_liar_in_a_spoiled_attempt_is_always_convicted` and the three after it in `accountable`'s `blame.rs`. `drawn_lies.rs` now requires that every liar of a failed attempt is named.

**Cost.** A liar that shares many chunks with others makes the audit compute its steps of them, if their true answers are not in the proof. That is at most half of each chunk. Only receipts wait for it.
