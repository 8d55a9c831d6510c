# Both copies of an older proof or receipt were one block

**Found by.** The author, while making [second copies differ](blob-errors-never-count-as-damage.md).

**How it showed.** One bad block of Garage's took both copies of a proof or a receipt that was written before store format 7.

**Cause.** Garage keeps equal bytes once. New copies are stored inverted, but only those of cut keys were written again.

**Fix.** Each leader lists the proofs and the receipts once, in the background. A copy of the same length as its blob is plain, and is written again from whichever of the two has the digest.
At first the collector waited for that. An independent tester showed that with many proofs this stopped collection and backups, so it now runs beside them.

**Tests.** `an_earlier_versions_copies_are_parted_once_…` in the lab's `stores/transfers.rs`, and `a_leader_parts_the_copies_that_an_earlier_version_wrote` in the API tests.

**Cost.** A request for each thousand of these blobs in each term, and the room that the copies now take.
