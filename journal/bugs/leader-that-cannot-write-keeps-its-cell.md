# A leader that could not write kept its cell

**Found by** an independent test of clients' records, with a proxy between one coordinator and the bucket.

**How it showed.** The leader's link passed reads, and refused or held every PUT. Nothing was acknowledged for 100 s, beside a sound standby.

**Cause.** A leader checked its bucket only with a read. Failed writes passed for a full bucket, which no standby could mend.

**Fix.** This is one more plight in the rule for [making way](../../docs/service.md). A leader whose writes have all failed or hung for 2 s tries a blob of 4 KiB, and pleads if that takes 2 s more.
A standby offers to take over only if it can write that blob within 1 s, five times in a row. So a bucket that is full or slow for everybody moves no cell. A bid for a cell needs that write too.
At first that blob was empty, and a second independent test kept the leader in place with a link that passed only short PUTs.

**Cost.** A PUT for each bid, and one a second from each coordinator while the leader's writes fail. A standby of this version cannot read an earlier leader's pleas.

**Tests.** `so_does_one_whose_own_link_to_the_bucket_passes_only_reads` and the next in `cli/tests/api/cut_off.rs`.
