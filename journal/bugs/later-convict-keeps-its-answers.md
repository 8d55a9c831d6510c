# A key that was convicted after a rewind kept its answers

**How it showed.** An attempt took over the answers of the one before, although their signer had been convicted meanwhile. A lie among them would have failed that attempt too.

**Found by.** An independent review, by reading.

**Cause.** Blame's findings say what to keep, and know only the liars whom that blame found. A conviction took back only the answers at the open barrier.

**Fix.** As each barrier opens, the kept answers of any other convict are asked for again. A new leader does the same.

Answers that have already gone into a challenge cannot be taken back without another attempt. That is [still open](one-key-spoils-every-job-in-flight.md).

**Tests.** `no_answer_is_kept_of_a_key_that_is_convicted_after_the_rewind` in `accountable`'s `blame.rs`.

**Cost.** The fleet does those steps again.
