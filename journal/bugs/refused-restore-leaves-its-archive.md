# A refused restore's archive was published over the right backup's jobs

**Found by.** An independent test of the operator's tools.

**How it showed.** Both stores were lost. A restore from a backup of an abandoned history exited with 1. The operator then restored the right backup, and a batch that it had acknowledged was published with the other history's statement.

**Cause.** A restore copies blobs before it knows whether it will go on. The next took the archive that it had left for the bucket's own, and caught up with it.

**Options.**

| option | why not, or why |
|---|---|
| Compare the archived statement with the live job's | A tenant may have cancelled and replaced that job. |
| Delete what the other restore copied | A late delete could take a record of the right backup, and the archive may be the bucket's own in part. |
| Refuse a backup of another history | Our first fix, which needed two more patches and left two cases open. See below. |
| Copy twice: once to check, and again after the verdict | It reads every key and witness twice, and the plan needs the backup's archive to reach its verdict. |
| **Hold the history back until after the fence** | Chosen. We had first turned it down, since the verdict depends on what the bucket then has, and a killed restore would still leave it. An overlay answers the first, and the fence the second. |

## The first fix, and where it failed

A restore added its backup's past to a claim in the bucket, and a later one exited with 2 if neither past came from the other. Independent tests then showed that the metadata store must be compared too, and that this must stop once the bucket has a mark. Two cases stayed open.

- **A bucket that has marks.** An old copy of the bucket was restored by itself, or a coordinator started on it, after a later backup was refused there. That backup's archive went unnoticed, and the leader could not archive. Catching up whenever a claim is there made it worse: a coordinator could lead first, and a later restore then published the archive's statement over the marks' own.
- **A damaged metadata store.** With both copies of `terms` damaged it passed for another history, and the restore asked for an empty bucket.

All of these came from writing before deciding.

## The fix

`History` holds back what a later restore would take for fact, and the plan reads the bucket with that laid over it. Blobs that are named by their contents are still copied at once. It keeps only the keys of the records, and reads each from the backup again, since an archive may be larger than memory.

While listing what else the copy writes, we found that a circuit's mark under `cuts/` is history too: its absence is the only sign in the bucket that the circuit was retired. A refused restore of an earlier backup put it back. It is now held back as well.

After the verdict a restore writes its fence, then a claim, and then the archive. So a refused restore leaves no history. A killed one leaves a fence, on which nobody leads, and a claim that admits only the same backup.

- **The claim names its fence.** A restore can be killed after its records are whole and before it deletes the claim. Coordinators then lead, and the claim would refuse the next restore, months later. So it counts only while no later mark exists, and the metadata store is not at that fence.
- **A backup is named by its last mark,** and not by a digest. A restore puts the token key back into the records that it has read, so their digest depends on what is left of the metadata store.
- **Two restores at once.** Each writes, and then looks for the other: the claim for a later fence, and the fence for a claim.
- **A bucket that is in step needs no claim.** The backup is then of its own past.

The comparison of pasts is deleted.

**Cost.** The backup's archive is read twice. After a kill, another backup needs an empty bucket, even one of the same history. So does any backup after an unfinished restore of the previous release, whose claim names no backup.

**Tests.** `api/backup/refused.rs`. The old tests expected a refusal after a *refused* restore. They now expect the right backup to be taken, and expect that refusal after one that stopped half way.
