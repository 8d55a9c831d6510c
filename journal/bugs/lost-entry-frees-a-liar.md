# A liar escapes if every copy of its journal entry is destroyed

**Still open.** The job is proved in a fresh run, and the lost barrier pays nobody.

**Found by.** A reading of the manual's page on damage.

**Cause.** That entry has the only signatures of its barrier. The same holds for a doubted reply's record.

We weighed these by reading, and built none:

| option | why not |
|---|---|
| Ask workers for their cached replies | Only honest ones would send them. A refusal convicts nobody, since a worker may have restarted. |
| Ask the barrier again in the same run | Without the entry's digests a liar could change its answer, and so see a second challenge. |
| Search the bucket for the entry's body | A small body is inside the entry, so it would cover only some runs. |

**Test.** `so_is_one_whose_journal_entry_has_lost_every_copy`, in the coordinator's `late_trials.rs`, is expected to fail.
