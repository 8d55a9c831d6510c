# A liar escaped if every copy of its journal entry was destroyed

**Found by.** A reading of the manual's page on damage.

**How it showed.** The job was proved in a fresh run. Nobody was convicted for a lie in the lost barrier, or in any later one.

**Cause.** The audit read a journal only up to its first lost entry. But the later entries were still there, and so was the lost one's body if that was a blob.

**Fix.** The audit lists the run's folder in the bucket, and also takes the bodies of the later entries. Each signed reply names its request, so a body shows by itself at which barrier it belongs. The audit adds them to its copy of the journal for as long as they fit, and judges them like any others. The run itself is never taken up from them.

| option | why not |
|---|---|
| Ask workers for their cached replies | Only honest ones would send them. A refusal convicts nobody, since a worker may have restarted. |
| Ask the barrier again in the same run | Without the entry's digests a liar could change its answer, and so see a second challenge. |
| Put small bodies in the bucket too | Every barrier of every job would wait for one more write, to give a record that has two copies a third. |

**Cost.** Nothing while no entry is lost.

## Still open

A liar escapes if no copy of its signature is left: the body was inside the entry, or its blob is destroyed too. Later barriers' requests then cannot be rebuilt either. Nobody may be convicted without a signed message, so no fix exists. The receipt has no line for those barriers, and honest workers can claim them by their notes.

**Tests.** `so_is_one_whose_journal_entry_has_lost_every_copy` and the test after it, in the coordinator's `late_trials.rs`. `so_is_one_whose_signature_is_destroyed_in_both_stores` is expected to fail.
