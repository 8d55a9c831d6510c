# Three tests had limits that a busy machine could reach

**Found by.** An independent review of the tests, by reading.

| test | cause | fix |
|---|---|---|
| `clients/faults.rs` | Every client gave a call up after 2 s. A repeated call gets the stand-in's next answer, so a pause of the test spoiled each script whose order matters. With the test stopped at random for up to 3 s, 1 of 6 runs failed. | Those scripts allow 60 s, and the cases about silence keep 2 s. Then 0 of 18 failed. |
| `crash_points.rs` | Only the first 400 jobs had a liar, and how many jobs it takes depends on timing. It was never seen to fail. | The cue `cheater@all`. |
| the lab's `stores/upgraded.rs` | A loop forced elections until there had been 30. If etcd had died, the suite would have hung. | It fails after five minutes. |

The review also named one failure of `a_coordinator_that_has_seen_a_rehearsal_does_not_stop_production`, of which no log is left. We could not repeat it with its processes stopped at random, and changed nothing.
