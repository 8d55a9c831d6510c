# A registration outlasts its leader

**The problem.** A circuit's file lay only on the leader's disk until its keys were made. After a change of leader the registration was `not_found`, and the tenant had to send the file again, which can be gigabytes.
The clients did that a few times by themselves. A program that had sent the file and gone away was left with no circuit.

| option | why not |
|---|---|
| Let the deposed leader finish, and tell its successor | It does not help when the leader dies. |
| Record the registration in the metadata store | That adds a kind of record to marks, backups and restores, for something that the tenant can always send again. |
| Store the file before key generation begins | Every registration would wait for the copy. |
| Keep each chunk's commitments too, so that the successor goes on in the middle | Not built. During a rolling upgrade the successor may lay the circuit out differently, and a key mixed from two layouts would be wrong. |

**Chosen.** The leader copies the file into `_waiting/` in parts of 8 MiB while it makes the keys, and then writes a note with the tenant, its wishes and the hash of its token. The call returns once the note is stored, or after five seconds.
Each term begins with one listing of that folder, and takes over what it finds. The folder is deleted before the tenant is told the outcome. A copy that is missing, incomplete or damaged gives `not_found`, as before.

- A file may be what kills each leader. So each takeover leaves a blob, and the fourth leader drops the registration.
- The default chunk size follows the number of workers, and is kept for good. A leader that has just been elected has none, so it waits three seconds before it begins.
- Revoking the token stops the registration under any leader.

**Cost.** The bucket holds the file until the keys are made, outside the tenant's storage quota, though never more than that quota. Key generation starts again from the first chunk.

**Beside running jobs.** Keys are made on as many threads as the coordinator has cores, which left combining and blame half of each. On Linux those threads now run at `nice` 5, as calculators do, so other work gets three quarters of a core that both want.
The gain was not measured: the runs that were to compare the two priorities passed their time limit.

**Tests.** `the_next_leader_finishes_a_registration_with_the_cut_that_was_asked_for` and the next, in `api/registrations.rs`.
