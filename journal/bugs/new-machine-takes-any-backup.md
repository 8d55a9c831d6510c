# Another service's backup was served after a restore on a new machine

**Found by.** The author of [the first fix](restore-takes-another-service.md), who left it open.

**How it showed.** Both stores and the coordinator's disk were lost, and the wrong backup was restored. The coordinator served it, and the real service's clients raised no alarm.

**Cause.** `restore` has no input there that could tell. But the coordinators and their observers do, and the restore had excused every earlier mark.

**Options.**

| option | why not, or why |
|---|---|
| Have `restore` ask for the deployment's id or the receipt key | The recovery that the manual has long given would be refused. |
| Refuse a coordinator whose receipt key is not the backup's | An operator who has lost `configure`'s files too has a new key. |
| Count any earlier deployment at this address | One that was founded by mistake during the outage would stop the right backup. |
| **Refuse if the key is not the backup's, and an observer shows that it was another deployment's** | Chosen. |

**Fix.** The records name the latest term's receipt key by a hash. A restore with `--replace`, on a machine that never served the deployment, marks them as unvouched. If the first leader then has another key, any earlier token or seen mark of another deployment under that key raises the alarm.

**Cost.** Three more fields in the record of terms. The right backup is stopped once if the key has changed since it was taken, and the new key has served another deployment. `restore --accept-loss` ends that, and loses nothing.

Our first try took a backup that names no key for one of another key. An independent test showed that this stopped the right backup of any earlier version, after a founding by mistake.

## An earlier version's backup

Its records name no key, so it passed for any service's. Its receipts do name a signer. `restore` now puts a hash of the latest one's address in the field that names the key, and the first leader compares both its key and its address with that. No format changes.

It costs one more read in a restore. The right backup is stopped once if the key has changed since its last receipt, and the new key has served another deployment. Only cell 0 compares, since the others do not know the signer. A receipt that cannot be read at once names nothing.

`so_it_does_an_earlier_versions_backup_unless_that_has_its_receipt_key` restores a backup of format 8 on real processes, under another key and under its own.

## The root cause

That fix needed an observer, and missed a backup that brought its own `receipts.key`, as a single coordinator's does by default. We had argued that the other service's own recovery looks the same. It does not: that one has the other service's certificate.

The records now name both keys, and [a coordinator with others refuses by itself](../which-service.md). We had rejected that, for the operator who has lost `configure`'s files too. That operator now gives `restore --deployment`.

**Tests.** `another_services_backup_is_refused_though_it_brings_its_own_receipt_key`, `a_coordinator_refuses_another_services_backup_that_a_new_machine_has_restored` and `no_coordinator_serves_another_services_backup_though_nobody_remembers_its_own`.
