# One damaged blob of a journal dropped a barrier from the receipt

**How it showed.** A run of 256 chunks was proved, and one bit flipped in a blob of its journal before the receipt. The receipt had no line for that barrier.

**Found by.** An independent review of the core's promises.

**Cause.** Lines were read only from whole replies, though the signatures are kept apart. The last barrier had none kept apart, since no challenge follows it.

**Fix.** The last barrier has them too, and a reply of which only the signature is left has a line. If it went into a verified proof it is `used`. Otherwise it is paid only if its worker passes the audit. Who was late at that barrier is not known.

**Test.** `a_proved_run_pays_for_the_replies_that_are_lost_before_its_receipt` in the coordinator's `late_trials.rs`.
The test of drawn lies counted only whole replies as accepted, and so had required the bug. It now requires a line for each signature too.

**Cost.** 150 bytes more for each chunk, in the commit of the proof.
