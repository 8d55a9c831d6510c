# A recorded false lot convicted nobody

**Found by.** A review of the code. An independent test of suspected losses showed it on real processes.

**How it showed.** The bucket refused uploads for 5 s, and the leader was killed. The false lot's doubt was in etcd, but the next leader gave no verdict, and paid the liar's other work. By the same review, a bucket that refused only the bundle held up the batch's true lots without limit.

**Cause.** The doubt was committed first, and its bundle was then put in the bucket, in a loop that ended only with the term.

| option | |
|---|---|
| Store the bundle first, and then commit the doubt | No record would lack its bundle, but the liar would go free in just the same cases. |
| **Commit the bundle too** | Chosen. An answer has up to 512 KiB and a commit holds 496, so it goes in pieces, under `false-lot/`, before its doubt. |

Doubts that format 8 recorded are still read from the bucket.

**Cost.** A false lot stays in the metadata store and its marks until the verdict, which is usually under a second. While 8 MiB of them wait, no lot goes out, and the leader calculates witnesses itself.

**Test.** `a_false_lot_on_record_convicts_though_nothing_of_it_is_in_the_bucket`. The script that showed the bug waited for the refused PUT of the bundle, which is gone. A copy that refuses evidence too, spares the batch's own upload, and waits for any refusal, shows the bug before the fix and holds after it.
