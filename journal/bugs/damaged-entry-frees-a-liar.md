# One damaged entry of a journal could free a liar

**How it showed.** An independent review found it by reading. The run was given up with its signed replies, although the latest mark held the entry.

**Found by.** An independent review of the fixes to 5b42e6e, by reading.

**Cause.** The sum covers only the keys of replaceable records, so it was right with an empty entry, and the mark was never read.

**Fix.** A new leader fills such a record in from the latest mark. For an entry that no mark holds yet, see [the next bug](lost-journal-frees-a-liar.md).

**Tests.** `store/tests/sealed/`: `a_damaged_entry_of_a_journal_is_mended_from_the_latest_mark`.
