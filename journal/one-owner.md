*Partly replaced by [marks that hold the records](bugs/etcd-loss-loses-published-proofs.md). The inventory, shelves and provisional restores are gone.*

# One owner for a bucket, and absence as a suspicion

## The problem

Independent reviews of 7abaf52 found several ways in which the two stores fell out of step. Sixteen tests on real processes were written first
(`second_etcd.rs`, `bad_bucket.rs`, `metadata_files.rs`, and additions to `restoring.rs` and `wrong_stores.rs`). Fifteen failed on that code.

| what was done | what happened |
|---|---|
| A snapshot of an idle etcd restored into a second one | Both led. Marks were written only when jobs changed, and only a new leader looked at them. |
| `restore` on that copy | Both led again. |
| The bucket refused marks | The leader acknowledged for the two minutes of the test, and logged nothing. |
| One record of another format | The leader wrote among them. Only the head's format was checked, and values had a second number of their own. |
| Marks deleted, or the bucket emptied | `restore` refused too. |
| 1.1 s for each request | No leader: the check of health took four requests, and was allowed four seconds. |
| A 404 for 0.2 s | A job failed. |

## Options for ownership

| option | |
|---|---|
| A lock object, changed by conditional PUT | Garage 2.5 has no conditional PUT. |
| Recording etcd's cluster id | A restore with the same member names keeps the id. It also says nothing about whether the original is alive. |
| Asking the bucket before each acknowledgement | Exact, but it adds the slower store to every commit. |
| **A mark each second, named by a number and the term's nonce; write, then list** | Chosen. Only this one was built. |

Of two copies that write at once, at least one lists the other's mark, so safety needs no clock. The metadata store names the last confirmed mark and the one next mark.
It cannot go on to a third until the second is in the bucket, so a store that cannot write cannot count its way past a rival.

The steady beat does two more jobs. A snapshot is stale after a second, and etcd's takeover needs two, so a drill's copy is refused and production never notices.
And `restore` can hear a live owner. Time is used only for the lease: ten seconds without a mark, and irreplaceable commits stop. `restore` listens for as long.

The price is one commit, one PUT and one LIST a second when idle, as there already was one of each under load, and ten seconds for each `restore`. Old marks are now deleted, where they grew for ever.
Two copies that start within the same second can both be refused; `restore` on one settles it.

The same list sees a second founder, so the separate check that a365460 had skipped is gone.

**A mistake.** The first version let a founder lead although its second mark had failed. Seed 187 of the simulator deleted the only mark, a registration stored keys, and the
stores refused each other for ever. A store with no records now leads only once it has two marks.

## Absence

Every reader that expects a blob now looks again for two seconds, and then asks for a listing. While the bucket lists the blob, the error is `Unavailable`, for however long,
and no job fails. Readers that expect absence say so (`Blobs::hasty`), since a submission should not wait for a statement that was never proved.

At first each reader waited its own two seconds. The damage test then deleted a pack of slices, whose readers take turns, and the job had not failed after a minute. They now share one wait.
That shared note lapsed after ten seconds, so a reader whose requests each took ten never stopped. Planting a bug in the backup showed it. A reader now also keeps its own start.

## What was not dropped

The design suggested dropping three guards, as being against tidy deletions that disks do not make.

| guard | |
|---|---|
| The inventory | Disks do make that deletion. etcd's file is ordered by revision, so both copies of a record lie side by side in one page. We stored 40 pairs in etcd 3.4, and flipped one of the five low bits of a leaf page's count. Of 30 flips, 16 stopped etcd and 5 did nothing. **After 9, etcd served, and both copies of a record were gone.** Only the inventory sees that. |
| The empty copies | Nothing else shows that a journal's last entry is gone, and they take about ten lines. |
| The archive's second copy | The archive is the only home of a published proof, and one flipped bit in the embedded store would lose it. |

## Five faults that were left at first

Each got a test on real processes, in `rollbacks.rs` and `bad_bucket.rs`. All five tests fail on e843aba.

**A late PUT into the archive.** A leader checked its lease and then wrote. A write that was held up across a whole restore could replace the record that the new history had put under that number.

| option | |
|---|---|
| A conditional PUT | Garage has none, and we would need it of every S3. |
| The history in each archived name | Every read would have to learn which history has which number, and the format would change. |
| **Write the records ahead as one blob, then check the owner, then archive them** | Chosen, and the only one built. |

A restore that comes after the check finds that blob, a *shelf*, and archives its records itself. The late PUT then writes the bytes that are there. It needs no clock, so the check of the lease before each write is gone.
It costs a PUT, a LIST and a DELETE for up to 32 batches. A shelf can itself land late, where a second restore would find it. So each restore leaves its mark's number, and shelves of earlier terms are void.

**A rollback of the last second.** We had rejected asking the bucket before each acknowledgement, as adding the slower store to every commit. That was wrong: only the *answer* has to wait, and not the commit, the job's start or any barrier.
An answer that a client keeps now waits for a mark that follows the latest irreplaceable commit. Callers share marks, and one is made at a time. They ask the term's own task for it, since a caller that hung up in the middle of a commit would end the term.
Reads go on without a mark while the bucket takes none, so that a full bucket still serves proofs.

That is two marks on the way from a submission to its proof. These are medians of 30 jobs of 2^10 gates on loopback, from two alternating runs at a load of 15 to 21 on 32 cores. We accept the cost, which does not grow with the job.

| submission to proof, ms | before | after |
|---|---|---|
| embedded stores | 65.3, 55.2 | 68.3, 63.4 |
| three each of etcd and Garage | 68.6, 76.8 | 72.0, 93.5 |

**A passing 404 on a statement.** The lookup now asks for a listing of each copy's exact name, beside the two reads, and so takes no longer. If either is listed, the reader waits as for any blob that should be there.

**A slice that is missing before the acknowledgement** is `not_found`, on which clients already open the upload again.

**A copy that is restored while production is stopped** cannot be told from a disaster, so this stayed open at first. Two parts were closed. Without `restore`, a copy that lacks any answer is now refused.
And going back to production used to replace its published proof, in silence, with the one that the copy had archived under that number; `restore` now refuses.

## A restore that can be undone

That fault was then closed too. `drills.rs` restores a copy on a stopped deployment's bucket, lets it prove and archive, and goes back. On 69b0563 it fails: production's free batch 1 had become "final, and archived".

| option | |
|---|---|
| A flag that `restore` demands before it displaces another store | A rehearsal follows the runbook, flag and all. |
| Never collect what the restored store does not know | Our first idea, and not enough. A job that is live in both stores is known to the copy, which proves it and deletes its witness. The copy also archives under production's numbers. |
| Let the copy archive, and have the way back remove that | It deletes from the archive, and a late PUT of the copy's could still replace a record. |
| **Until a second command, the restored store only adds to the bucket** | Chosen, and the only one built. |

One empty blob says that the restore is provisional. A term reads it once, and again only while it is there. The collector needs no list of what predates the restore: it spares all that it finds at the start of the term, which is more.
Every restore on a bucket that holds anything is provisional, even that of a store which lacks nothing, since a snapshot of a stopped service is just such a store.

The price is a second step, and etcd fills if it is forgotten. We chose an alert over a time limit: a full etcd stops the service, and a time limit would lose data.

## Both stores put back together

We had written that this cannot be detected. That is true of the stores, but the coordinators have disks and memory of their own. Three tests in `both_stores.rs` fail on 69b0563; the others guard the repair, and against false alarms.

- *Refusing is not enough.* Those who refuse make way, so one coordinator with a new disk would always end up leading. A coordinator therefore writes the mark that it remembers back into the bucket, and the existing check refuses everybody.
- *Writing it back whenever the bucket is behind* would hide a bucket that alone is old, since the metadata store knows that mark. A standby does it only once it sees a leader write lower marks.
- *`restore` cannot ask the coordinators what they remember.* So it numbers its mark by the microseconds since 1970, which passes them all. A wrong clock costs a refusal and a second `restore`, never a wrong answer.
- *Comparing a listing with what is remembered after it* made a busy leader log a rollback, since its own marks land meanwhile. The comparison is with what was known before.
- *Saving the mark before each answer* would add an fsync to every call. The file follows within 0.2 s instead.

## A record that is sound but old

An independent review followed our own advice, and put a damaged record back from a snapshot. The inventory covered keys and not values, so an old `floor/` was believed, and batch 2 was published a second time with another statement.

| option | |
|---|---|
| Withdraw the advice, and check each floor against the archive | It leaves an old `job/`, and a disk that loses a write. |
| A version in each record | It chooses between two copies, but cannot see that both are old. |
| One XOR of all values' hashes | It sees that, but names no record, so one old value would stop every tenant. |
| **Two sums, the second weighted by a hash of the key** | Chosen, and the only one built. Their ratio names one wrong record, and their difference picks its latest copy. |

The sums would belong in the head, but that needs a new format, and an upgrade with no outage would be gone. They are a record of their own, sealed so that an earlier version deletes it as a stray. That is just what a version which would not keep it up to date should do.
It costs one small write in each commit of irreplaceable records. A test tries all 729 pairs of ways to keep, lose or roll back three records.

The same review showed `restore` trusting a name. One flipped bit made `job/t/1` of the archive into `job/t/1001`, and `restore` deleted every job below that. The last record must now be sound, or follow on from a sound one and be there twice.
`backup` copied damage without a word. It now checks what it can, and leaves a list of its blobs for `restore --from` to check.

## What is left

- If a journal's last entry and its empty copy both vanish, the run asks that barrier again. Other answers would give other challenges, so no false proof can come of it.
- Two stores that are rolled back together are refused only if [a coordinator remembers better](../docs/recovery.md#both-stores-put-back-together).
