# `receipts --resume` skipped receipts behind stand-ins

**Found by.** An independent test of the market's commands.

**How it showed.** A market had read the stand-ins for receipts 1 to 7. After a second restore, `forked_at` was 7 and not 1, and six new runs were never counted.

**Cause.** A stand-in names no receipt before it. Its place was tried with no digest, and every history has such a place.

**Fix.** That place keeps the digest of the entry before, or is left out if the files lack that.

**Cost.** None.

**Tests.** `the_place_before_a_stand_in_keeps_its_digest`.
