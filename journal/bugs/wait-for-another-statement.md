# `submit --wait` succeeded for a statement that was never proved

**How it showed.** While it was out of touch, its batch was cancelled, and then skipped or given another statement. It exited with 0.

**Found by.** An independent review of 5b42e6e.

**Cause.** It waited by number alone, and counted a skip as success.

**Fix.** It compares the statement with the one that was acknowledged, and a skip is a no. In Python and TypeScript, `proof` takes the job that `submit` returned, and does the same.

**Test.** `waiting_succeeds_only_if_the_statement_that_was_sent_is_published` in `crates/service/cli/tests/api/commands.rs`.
