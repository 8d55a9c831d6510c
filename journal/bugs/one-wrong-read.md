# One wrong read of a sound blob counted as its loss

**Found by.** An independent check of clients' records against the promises.

**How it showed.** With one S3 endpoint, a bit that was flipped in one answer failed a true job as `witness_lost`, made `backup` exit with 1, or left honest work `unchecked`.

**Cause.** A 404 was asked again for two seconds, and wrong bytes never.

**Fix.** A blob is damaged only after three wrong reads. On S3 they must also last two seconds, unless the reader is one that believes a 404 at once.

**Cost.** A damaged blob is read up to seven times, and reported two seconds later. A link that spoils every read of one blob for longer still passes for damage.

**Tests.** `wrong_bytes_that_pass_are_no_damage`, in the lab's `stores/transfers.rs`.
