# Listings slowed down as Garage gathered deleted rows

**Found by.** [A profile of the bucket's load](../fewer-puts.md#not-done).

**How it showed.** The collector's listings, and a new leader's listing of the marks, read every row that was deleted under their prefix in the last day. After some millions they would pass their time limit.

**Options.**

| option | why not, or why |
|---|---|
| Names that sort by time | One calculator that stays keeps the start of the listing where it is. Old uploads have random names. |
| Drop deleted rows sooner | A disk that is older than the delay would bring deleted blobs back. |
| **An index of live keys in Garage** | Chosen. It changes no answer, and serves every listing. |

**Fix.** Each write of an object's row updates the index in the same transaction. Another build may have used the disk, so each start looks for missing keys in the background, and lists as before until then.

One listing of 20 live folders on one node, in ms. Each figure is the median of nine, taken in turn on a busy machine.

| deleted rows | before | after |
|---:|---:|---:|
| 0 | 1.0 | 1.0 |
| 10,000 | 9.1 | 1.5 |
| 40,000 | 29.8 | 1.7 |

**Cost.** A new build of Garage, one key for each blob, and one pass over the table at each start. The 40,000 puts and deletes took 36 s before and 30 s after, without syncs.

**Tests.** `a_listing_has_every_object_and_reads_no_deleted_row`, in the patch's `laws`.
