# One copy that gave errors held back the sound one

**Found by.** An independent check of the promises, with the seed 210832.

**How it showed.** One copy of a bundle of evidence or of an archived job gave EIO. Each call for it took 20 s. A client that waited only 10 s was never answered, and the copy was never mended.

**Cause.** Both readers waited until the bad copy's errors counted as damage, although the other copy was sound.

**Fix.** They wait only if neither copy can be read, as the reader of proofs and keys already did. A copy that fails in any way is written again from the sound one.

**Test.** `api/damaged_blobs.rs`: `a_sound_copy_is_served_before_the_errors_of_the_other_are_believed`.

**Cost.** A passing error on one copy now costs a PUT, and counts in `shardproof_mended_records_total`.
