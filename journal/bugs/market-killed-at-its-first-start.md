# A market that was killed at its first start never started again

**Found by.** A run of the whole test suite, in which a test restarted the market at once.

**How it showed.** Each later start ended with "Not a redb database: magic number mismatch".

**Cause.** redb writes a new file's magic number last, and refuses a file that has none.

**Fix.** The books are made under another name, and then renamed. A `books.redb` that an earlier version left so holds nothing, and must still be deleted by hand.

**Test.** `a_first_start_that_was_killed_is_made_again` starts from the draft that a kill leaves. No test forces the kill itself.
