# The epoch fell after a restore

**Found by.** Two independent tests under faults.

**How it showed.** The overview's `epoch` went down after a restore onto an empty etcd.

**Cause.** It was the metadata store's own count.

**Fix.** The record of terms keeps the latest epoch, and a term takes a greater one. A restore raises it to the time in milliseconds, which passes those of lost terms too.

**Cost.** Epochs are large numbers after a restore.

**Tests.** `the_epoch_grows_across_a_restore_onto_a_new_metadata_store`.
