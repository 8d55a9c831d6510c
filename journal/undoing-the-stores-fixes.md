# Do the tests of the stores' fixes fail without them?

Most had only been seen to pass. We took the core of eight fixes out of a scratch build, one at a time, and ran the tests that their entries name. All of these passed with nothing taken out.

| bug | what we took out | tests that failed |
|---|---|---|
| [etcd's loss](bugs/etcd-loss-loses-published-proofs.md) | `restore` takes no records from a mark | `an_older_metadata_file_catches_up_from_the_marks`, `so_does_an_empty_store`, and both in `sealed.rs` |
| [shown without a mark](bugs/shown-without-a-mark.md) | A read waits for no mark | `nothing_is_shown_that_no_mark_holds_and_all_else_still_is` |
| [`up` joins production](bugs/up-joins-production.md) | Children inherit all variables | `up_keeps_to_its_own_folder_whatever_the_shell_has_set` |
| [old records](bugs/old-records-believed.md) | A leader ignores the head's sum | all three |
| [a rehearsal replaces production](bugs/rehearsal-replaces-production.md) | `restore` takes records of another history | `a_rehearsals_metadata_store_never_takes_productions_bucket` |
| the same | A leader ignores a rival's marks | `going_back_to_productions_files_loses_nothing` |
| [a backup passes over losses](bugs/backup-passes-over-losses.md) | What is copied is not checked | `a_backup_names_a_damaged_witness_shard_or_bundle_…` |
| [records cut short](bugs/backup-records-cut-short.md) | `restore` ignores the head's sum | `one_damaged_file_of_records_costs_nothing_…` |
| [a restore leaves damage](bugs/restore-leaves-damage.md) | What the bucket has is not checked | `…_and_a_restore_mends_the_bucket` |
| the same | A bucket with no mark, or an archive past the records, is no loss | `a_restore_that_has_stopped_is_finished_only_from_its_backup` |

That last test still passed with only the first of its two guards taken out, since the second refuses too.
