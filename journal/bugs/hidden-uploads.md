# An upload that nobody was told of outlived its call, or died during it

**Found by.** An independent test of intake. Two later tests found the other cases.

**How it showed.** A killed `span` left its copy open for 15 minutes, which stopped spans and failed batches. A leader's crash did the same for `PUT .../witness`, and filled the quota. And a calculation that outlasted `--upload-expiry` lost its upload, and was never acknowledged.

**Cause.** Four calls open an upload for themselves. Each ended it only if it returned an error, and none touched it.

**Fix.** One function attends all such uploads: it touches them, and abandons them when it is dropped. Their records say so, and a new leader abandons them. A span's copy goes on without its caller, and a tenant has one at a time.

**Cost.** One more field in format 9.

**Tests.** `a_long_calculation_keeps_its_upload_holds_up_no_call_and_leaves_nothing_behind`, and `an_upload_that_nobody_was_told_of_ends_with_its_leader`.
