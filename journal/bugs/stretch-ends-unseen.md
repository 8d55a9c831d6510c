# A run saw the end of a stretch too late

**Found by.** The simulator: seed 842027159, one of 51,200.

**How it showed.** Just after a conviction, a request of seven allowances had no copy for over 60 ms, beside an idle stranger.

**Cause.** Allowances are stretched while every proven worker is slow. That ends when a quick one joins, or the last slow one leaves or is convicted. But a run was woken by its stretched allowances, so it learnt of the end only at its next quiet visits, which are 64 ms or more apart.

**Fix.** A run is woken by its allowances without the stretch. From then on it is visited every 20 ms, as any overdue run is.

Waking all runs when the census finds the stretch ended would not do, since a quiet leader takes a census only at a visit.

**Cost.** While allowances are stretched, a quiet run is visited about three times as often. It gets no more copies.

**Test.** `a_request_is_overdue_within_two_draws_of_the_end_of_a_stretch`, in the scheduler's `hostile.rs`. The seed passes too.
