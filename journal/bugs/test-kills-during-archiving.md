# A test of mending could kill the leader while it archived

**How it showed.** On a busy machine, `any_one_damaged_record_is_mended_and_changes_no_answer` once counted two mended records where it had damaged one.

**Cause.** Three receipts go to the archive, but the test's set-up waited for only two. A kill then fell between the two copies of the third, and the next leader rightly mended it.

**Fix.** The set-up waits for the last job and the last receipt that are archived. The assertions are unchanged.
