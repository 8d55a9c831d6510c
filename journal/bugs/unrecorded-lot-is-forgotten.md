# An answer to a lot was forgotten if its leader died before recording it

**Found by.** A reading of [how lots are paid](../lots-pay.md), which admitted it.

**How it showed.** A worker answers a lot, and the leader dies within the 100 ms of gathering, the examination or the commit. The answer got no line, and a false one named nobody.

**Cause.** No order of writes closes that window, since a leader can die as the answer arrives. Only the worker still has the answer, and it dropped it.

**Options.** Only the last was built.

| option | why not, or why |
|---|---|
| Record who has each lot, and pay them all after a crash | It pays for lots that were never answered, and for lies. |
| The next leader signs an `accepted` note | Nothing new is stored. But a crash would then give a worker a claim, which is paid by hand. |
| Sign each order, and have workers send their answers again when they join | It changes the protocol, and each new session would begin with megabytes that nobody wants. |
| **The tab lists the lots that are out, and the next leader recalls them** | A lot's digest shows that it was asked for, and leaves the list when it is paid. Earlier workers answer a recall with nothing. |

**Fix.** A tab is recorded as soon as its lots go out. A new leader keeps such a tab open until all its lots are in, or for five minutes, and asks each worker that joins which of its lots it has answered. It fetches those that are still listed, examines them, and pays or accuses. A tab with no true lot gets no receipt.
A worker keeps its latest 16 MiB of answers in memory, until their leader releases the run, and for five minutes at most.

**Cost.** One more commit for each batch with lots, and 32 bytes for each lot that is out. After a change of leader, the tab's own receipt waits up to five minutes. No proof waits, and no other receipt.

**Five seconds were too few.** That was our first limit, and a worker that came back later lost its pay though it still had the answer. The limit is now as long as workers keep answers. Two things had to change with it.
The time that has passed is recorded every 5 s, or leaders that each lasted under five minutes would never close a tab. And a later proof of the same batch no longer waits with its receipt for an open tab.

**What no fix can do.** The answer is lost if its worker dies too, since nobody else has it. A liar can keep its answer back, and is then neither paid for it nor named.

**Tests.** `an_answer_that_its_leader_never_recorded_is_paid_once_or_judged_by_a_later_one`, `lots_that_nobody_has_answered_leave_no_record_and_no_receipt` and `an_answer_is_kept_until_its_own_leader_releases_it_or_it_expires`.
`an_unrecorded_answer_is_paid_though_its_worker_is_away_for_minutes` and the test after it cover the longer wait, and what holds when both die.
