# A market whose disk was once full never paid again

**Found by.** An independent test of the operator's tools.

**How it showed.** With room again, it logged "Previous I/O error occurred" for good.

**Cause.** redb refuses all work after a failed write, until it is opened again.

**Fix.** A duty opens the books again when they refuse a transaction.

**Cost.** None.

**Tests.** `books_that_a_write_has_failed_on_are_opened_again`.
