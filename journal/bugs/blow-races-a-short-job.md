# Fault tests depended on luck, and a hung test held the whole run

**Found by.** An independent review of the tests, by reading.

| how it showed | cause | fix |
|---|---|---|
| Four tests of `scenarios.rs` failed if no blow landed, and passed with only kills or only freezes. | The leader is struck at a random moment, and a short job could end first. | With `--sure-blows`, workers hold the last step until the blow has landed. The moment is drawn as before. Three of the tests now demand every blow. |
| `a_plan_does_not_compare_each_waiting_run_with_every_other` had to run alone. | It compared wall times. | It compares its thread's CPU time, with the same limit. |
| `slow_downloads_make_nobody_else_wait` failed if its process stood still. | Its 4 s were wall time. | They are 40 ticks of 100 ms, and a pause counts as one. |
| One hung test kept all results back. | The runner had no limit. | It ends a test after forty minutes. The longest took eighteen on a crowded machine. |

The tests are their own proof: with the hold, `jobs_outlive_the_leader` counts two kills and two freezes in every run.
