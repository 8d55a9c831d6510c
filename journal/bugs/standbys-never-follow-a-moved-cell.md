# Standbys never followed a cell to its new bucket

**Found by.** An independent test of the operator's tools.

**How it showed.** A cell's bucket was lost and restored elsewhere. One coordinator moved and led. When it died, the cell had no leader for good. A later `restore --cell` also took the stores for other ones.

**Cause.** A coordinator moved only while the cell had no leader, and the new leader was in the same etcd. Its seen marks also kept the old address.

**Fix.** With the same etcd, it moves unless it holds the term itself. Its seen marks move with it.

**Cost.** None.

**Tests.** `standbys_follow_a_cell_to_its_new_bucket`.
