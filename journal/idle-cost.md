# What an idle service costs

**The problem.** Three idle coordinators made seven PUTs and LISTs a second. At $5 a million, and $0.40 a million for GET and HEAD, that is about $95 a month. The aim was a quarter.

Requests a second, from `shardproof_bucket_requests_total`, over 24 s that began 40 s after the last job (`IDLE_S=24 scripts/barrier-waits`). Figures in brackets are too rare for that window, and are calculated from their periods.

| | before | now | how |
|---|---|---|---|
| The leader's marks, PUT and LIST | 2 | 0.5 | One every 4 s, after 5 s with no commit. `restore` watches for 10 s, and so still sees a leader. |
| Each coordinator follows the marks, LIST | 3 | 0 | It asks by name for the next mark and for its latest, which is 6 HEADs. It lists again once its mark is gone, the next is late, or two come quickly. |
| Each looks for new circuits, LIST | 1.5 | (0.05) | Once a minute while the marks are idle. |
| The collector, LIST | 0.67 | 0.33 (0.37) | Nine rounds in ten look only for a backup's request. |
| The leader's probe, GET | 2 | 2 | |
| **A month** | **$95** | **$20** | |

With several endpoints, as on Garage, each coordinator also probes each of them ten times a second. Nobody bills those, and they are not counted.

**What we did not do.** Listing every four seconds would have been simpler. But after a cold start the leader holds its answers for only three, and a standby must see a rollback within that time. Asking by name keeps the look at once a second.

**Cost.** A read that comes more than three seconds after the leader's last listing waits for a LIST of its own. If the leader of an idle service changes, a standby can take six seconds to see the new term's marks, where it took one.

**Tests.** `marks/idle.rs` in the lab.
