# A liar went free if its stored replies were lost

**How it showed.** With one blob of a journal deleted, a liar changed its answer, saw a second challenge and was not named.

**Found by.** An independent review of 5b42e6e.

**Cause.** The signatures were in that blob. Replay showed that the recorded answer was false, and nothing showed whose it was.

**Fix.** A signature covers only the digests of the request and the answer. So the record now keeps those apart from the replies, at 150 bytes a chunk, and the judge can convict on a digest. Evidence has [a second form](../../docs/evidence.md#a-bundle) for that.
An answer that comes back the same is put under its first signature again, so a colluder cannot take the blame for it. A large run needed [a second fix](lost-signatures-free-a-liar.md).

An independent review found that the convict's answers at earlier barriers stayed, and failed another attempt. They now go too.

**Tests.** `a_lie_that_is_lost_with_its_body_convicts_its_signer_…` and `many_lost_lies_of_one_key_cost_one_replay` in `crashes.rs`; `a_liar_whose_stored_replies_are_lost_…` in `wiring.rs`. `framing.rs` tries to frame an honest worker with the new form.

**Cost.** A new form of evidence, and a last field in an entry of a journal. Whoever repeats a lost answer gets no line for it.
