# Old records were believed

**How it showed.** With both copies of two jobs put back, `restore` exited with 0 and a published batch was failed. One old record passed if the digest was lost or old too. A journal whose last entry had vanished went on from the one before.

**Found by.** An independent review of 5b42e6e. [An earlier review](../reviews/README.md) had found part of it.

**Cause.** The digest was a record of its own, was made anew when it was missing, and did not cover journals. `restore` ignored what it said.

**Fix.** The head holds one sum over all keys and all irreplaceable values, and every commit writes it. If the sum does not fit, each record may be either copy, absent, or as the latest mark has it. The sum is an XOR, so that choice is a linear system over GF(2), and solving it costs no later commit. Failing that, the leader takes all records from the mark. It never goes on with records that fit neither.

**Tests.** `store/tests/sealed/`: `no_old_value_is_believed_whatever_else_is_lost`, `one_old_copy_of_each_of_several_records_is_mended`. `api/mending.rs`: `a_record_that_is_sound_but_old_changes_no_answer`. The damage test no longer excuses a deleted last entry.

**Cost.** Each commit also writes the head. If a record and the latest mark are both damaged, nobody leads until a restore, where before only that tenant was stopped.
