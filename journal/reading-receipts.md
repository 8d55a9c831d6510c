# Reading receipts faster than they are made

**Problem.** With coordinators and stores in three sites 30 to 60 ms apart, a busy cell made receipts faster than its feed gave them out. A market fell ever further behind, and `shardproof receipts` never ended.
A page had 16 receipts however small they were, and needs the digest of the page before. Each page waited three times in turn for the term to be confirmed: for the feed's end, for the link to the caller's receipt, and for the page.

**Method.** Three coordinators, etcd and Garage with those round trips, and eight tenants who keep the cell busy with tiny batches. One reader reads from receipt 0, mostly from the archive, for 20 s.
These are single runs on 32 cores that other work kept at a load of 50 to 100. The first row is a fully optimized build, and the others are lightly optimized.

| | made a second | read a second | `shardproof receipts` |
|---|---|---|---|
| 507f417b | 18.7 | 7.2 | still runs after 30 s |
| Pages of 64, and one confirmation | 22.2 | 67.2 | still runs after 30 s |
| Also 64 reads of the bucket at once, for 16, and a probe for the end | 21.9 | 78.3 | has ended |

The longer page and the single confirmation were not measured apart. The last gain may be noise.

**One confirmation.** The first receipt of a page names the one before it. If that is the caller's, the history is the same, and nothing more is asked. Any other case takes the earlier checks.

**The page.** It ends at 64 receipts, or with the one that gives it 2^17 lines. So the largest page is about as large as before. Longer ones were not tried.

**The end.** We expected a quicker feed to end the command, and it did not. A page waits for the mark of its receipts, by when the cell has committed more, so no page is empty. A market that rebuilds its books waits for an empty page too, and would post nothing.

| option | why not, or why |
|---|---|
| Stop at a short page | A page also ends before a receipt that cannot be read, so the reader would stop early in silence. |
| Give an empty page while no mark holds the next receipt | A bucket that takes no marks would pass for the end of the feed. |
| Send the feed's length in a header | It is the plainest, but the client's transport gives only bodies, and earlier services lack it. |
| **Ask for a number ahead** | The service refuses one past the end. Whoever has read up to that number has all that there was. The reader asks after every fourth page, until one is refused. |

**Tests.** `the_reading_of_a_busy_cell_ends_and_has_all_that_was_there_when_it_began`, and the length of a page in `the_feed_and_its_export_resume_anywhere_through_the_archive_and_a_crash`.
