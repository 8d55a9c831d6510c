# A batch failed at its deadline while it waited for its span

**Found by.** A review by reading, and then a test on real processes.

**How it showed.** With `--only` and slow workers, a batch that takes 1 s alone failed its deadline of 10 s, and had no run.

**Cause.** A batch waited without limit once its span had begun.

**Fix.** A *hurried* batch has under half the deadline of most that wait. It starts its own run at half its time, even during its span. It does so at once if the span looks too slow, at the best pace of the circuit's latest proofs.
And a span that looks too slow ends before a batch that has far more time than those before it.

**What failed.** At first *every* batch started its own run at half its deadline. That did not mend the original case, since both workers were in one long step of the span. Failing the span did not either: the lab's slow workers finish a step that is cancelled.
It also made a new bug, which an independent test found. Sixty runs of their own starved a span that had time enough, and about 48 true batches failed. Both rules were removed.

**What is left.** Batches with about the same time left stay with a span that has begun, and fail together if it is too slow. Their own runs would take longer still.

**Cost.** Spans may be shorter where deadlines are tight, and a hurried batch may be proved twice.

**Tests.** `one_with_far_less_time_than_the_others_does_even_then_and_its_span_goes_on`, and `a_span_ends_in_time_for_the_deadlines_of_its_batches`.
