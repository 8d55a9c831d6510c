# A worker that was lent to another cell never got a payslip

**Found by.** `tests/pay/run.py`, with seed 1.

**How it showed.** A worker answered a lot, and moved to another cell. The batch was proved, and its leader died 300 ms later. The receipt paid the lot, but the worker had no note of it, and so would have had no claim after a restore.

**Cause.** A worker visits a cell that it has left only while it holds an `accepted` note with no payslip. The first note comes up to a second after the acknowledgement.

**Fix.** On joining another cell, a worker also awaits the last 16 runs that it has answered for and has had no note of.

**Cost.** One more visit, and a `closed` note for each of those runs that has no line for it.

**Tests.** `a_cell_that_was_left_before_its_first_note_came_is_still_asked_for_the_payslip`.
