# Two tests can fail on an overloaded machine

**How it showed.** Each failed once, at a load of about 100 on 32 cores. In `a_straggler_is_marked_late_and_its_stand_in_is_credited` the receipt did not mark the straggler. In `every_kind_of_lie_about_lookups_is_blamed_exactly_under_powers_of_tau`, 14 workers were cast as liars and only 13 lied. All 13 were convicted.

**Found by.** The tests themselves.

**Cause.** Neither is confirmed. The leader marks nobody late for a request that needed a download, or while it has stood still itself, and the first test assumes that neither happens. Forty runs at a load of 200 to 300 did not repeat it.
In the second, one worker that never lied was found late. Its request was probably cancelled for a hedge before it could lie.

**Not fixed.** The first now prints its receipt. For the second, a rogue that is to lie should ignore the cancellation, which has not been tried.

**Test.** None shows either on demand.
