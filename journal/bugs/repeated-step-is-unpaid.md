# A step that a second worker had to repeat had no line

**Found by.** A reading of the manual, which admitted it.

**How it showed.** Blame has other workers repeat a barrier, and so does a leader that has lost a barrier's replies. The first signers kept their lines, and the others worked for nothing. One that repeated a liar's answer was never named.

**Cause.** A barrier's record has one reply for each chunk, and that must stay the first signer's, who is to be paid or blamed for it.

**Fix.** A run adds the signatures of those answers to its next save, or to its end, as an entry of a new kind. Each gets a `spare` line. The proof vouches for those of its own attempt. The others are sampled like lost replies, and take part in disputes.

**Cost.** One small entry for each repeated barrier. After blame has repeated one, the audit replays one more step for each worker that took part. Earlier versions cannot read a journal with such an entry.

**What is left.** Like any answer at an open barrier, a repeat has no line if its leader dies before the next save.

**Tests.** `each_step_that_blame_has_repeated_has_a_line_and_a_colluders_convicts` and `whoever_gives_a_lost_answer_again_has_a_line_beside_its_first_signers`.
