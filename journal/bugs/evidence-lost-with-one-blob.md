# Evidence could still be lost with one blob

**How it showed.** A verdict's evidence was refused for good if its first copy was missing, or if the shard of its chunk was lost.

**Found by.** The check of the promises.

**Cause.** The call asked for the first copy's size before it tried the second. And both copies were filed without the chunk's keys, which have one copy, and which only the tenant can make again.

**Fix.** The second copy is the whole bundle, and gives the size.

**Tests.** `nor_does_the_loss_of_any_one_blob` in the coordinator's `evidence.rs`.

**Cost.** Each verdict takes room for the keys that its step reads, and blame waits while they are written. For the wires of a chunk of 2^16 rows that is 24 MB in place of 7.
In a flood of junk the leader then grew by 0.9 GiB in place of 0.7. One shared second copy of each key would be smaller, but backups would have to know of it.
