# A receipt that a restore gave up ended the feed for good

**Found by.** An independent test of the operator's tools.

**How it showed.** The bucket was lost and etcd survived. After the documented restore, `receipts --resume` got `unavailable` for ever, and `tally` refused the gap. No later work could be paid.

**Cause.** The feed had no way to say that a receipt is gone.

**Fix.** A receipt that cannot be read, and that a restore gave up, is served as a signed stand-in with its number and no workers. `tally` goes on across one, and lists it as `lost`. Its workers' payslips then give claims. A reader whose last receipt cannot be confirmed is told of a fork, and steps back as usual.

**Options.** An unsigned gap could hide a run from a market. Signing the later receipts anew would need the key in `restore`, and would not mend stores that are stuck already.

**Cost.** The `tally` and `market` of earlier versions refuse a stand-in.

**Tests.** `a_market_reads_on_past_receipts_that_were_given_up_…`, and `protocol/tests/paid_once.rs`.
