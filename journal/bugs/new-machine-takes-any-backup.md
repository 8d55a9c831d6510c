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

## Still open

`restore` itself exits with 0, since its inputs are those of the other service's own recovery. The wrong backup is then served in these cases:

| case | the sound case that looks the same |
|---|---|
| No observer returns. | That service's own recovery. |
| It brings its own `receipts.key`, as a single coordinator's does by default. | The same, and a client that shows a made-up token. The lost key's tokens cannot be checked. |
| It has the same key, or is of an earlier version and names none. | The right backup, after a founding by mistake. |

An earlier version's backup names no key, but its receipts name a signer. We did not build a check on that. The record of terms holds a hash of the key of tokens, which follows from the secret key and not from its address. So the check needs a new field, or a leader that reads a receipt before its first mark. The latest receipt may also be older than a change of key, and the check could then stop the right backup, as our first try did.

`another_services_backup_is_refused_though_it_brings_its_own_receipt_key` is expected to fail.

**Tests.** `a_client_stops_another_services_backup_that_a_new_machine_has_restored` and `a_coordinator_refuses_the_backup_of_a_service_that_had_another_receipt_key`.
