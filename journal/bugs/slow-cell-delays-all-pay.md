# One cell that was away delayed all pay

**Found by.** An independent review, by reading.

**How it showed.** No pay was posted until each cell's reading had ended, which for a cell without a leader takes the client's whole patience.

**Cause.** Reading and posting were one duty.

**Fix.** Each cell is read by a duty of its own, and posting is another. Only a rebuild of the books waits for all cells.

**Cost.** None.

**Tests.** `a_cell_that_does_not_answer_holds_up_no_others_pay`.
