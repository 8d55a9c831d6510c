# A killed `configure` or `up` refused its folder afterwards

**Found by.** An independent test of the operator's tools.

**How it showed.** The command was killed between two of the six renames that put its secrets in place. Each later one said that the folder "holds a cluster's secrets already".

**Cause.** Nothing told half of a new cluster's secrets from what is left of a real one's, which must never be replaced.

**Fix.** The draft has a fixed name, and lists the hash of each file before any is moved. The tokens go last. If they are still in the draft, the next command removes the files that have those hashes, and starts afresh.

**Not chosen.** Finishing the renames would give the hosts and tenants of the killed command, and not of this one. Renaming the whole folder fails if it has other files, or is a mount.

**Cost.** Six more small files are synced. A `configure` that is killed after its last rename has finished, so repeating it is refused as before.

**Test.** `configure_and_up_start_afresh_where_a_killed_one_left_some_secrets` kills it before each rename.
