# Evidence had one copy

**How it showed.** After one flipped bit the worker stayed banned, and the evidence was gone.

**Found by.** An independent review of 5b42e6e.

**Cause.** It was filed once.

**Fix.** It is filed twice, and the first copy is mended from the second. Each leader gives a second copy to bundles that have one.

**Tests.** In `evidence.rs`: `a_bit_that_flips_anywhere_in_either_copy_loses_no_evidence`, `a_bundle_that_was_filed_once_gets_its_second_copy`.

**Cost.** Twice the room for evidence.
