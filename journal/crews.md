# Crews against spreading

**The question.** On a shared fleet a job is spread over every useful worker, so one far or slow worker delays many jobs. A small *crew* at one distance should confine that, and need fewer keys on each worker.

Commit 3ce302e5 has crews. It groups the workers by round trip, takes from each site one worker for every three chunks, preferring key holders, and keeps the quickest crew. *One site* is the same without the limit on size.

The figures are from `cargo bench -p shardproof-scheduler`, a model in virtual time, with seed 0 only. Each cell has the median and the 99th percentile in seconds, and the keys downloaded for a job.

| scene | spreading | small crews | one site | spreading, first step held |
|---|---|---|---|---|
| `faults-128` | 5.2, 9.5, 18 | 6.5, 10.5, 25 | 6.5, 10.5, 25 | 5.4, 8.6, 16 |
| `market-250` | 3.8, 6.4, 3.0 | 4.6, 34.7, 17 | 4.1, 7.0, 6.0 | 3.9, 6.7, 2.7 |
| `stream-1000` | 3.9, 5.2, 0.3 | 5.1, 7.0, 13 | 4.0, 5.8, 0.6 | 3.9, 5.4, 0.1 |
| `market-1000` | 3.9, 9.5, 1.2 | 5.2, 115, 27 | 3.6, 9.1, 1.6 | 3.8, 9.3, 1.4 |
| `backlog-128`: jobs a second, busy, hedged | 1.11, 96%, 1.1% | 1.05, 95%, 2.0% | 1.05, 95%, 2.0% | 1.10, 96%, 0.9% |

**We kept spreading.** Crews needed more keys, and not fewer, probably because their membership follows the load. One site wins by a little with 64 circuits on 1,000 workers, and loses in the other four scenes.
Fixed crews for each circuit, with prefetching aimed at them, might avoid those downloads. They were not built.

## Holding the first step at the leader

The same commit keeps a run's first requests at the leader while their homes have 150 ms of work, and gives them to any key holder who runs dry. We expected that to remove most of the backstop's copies.
In the test of changing speeds, 4.5% of requests were still asked twice, against 4.4%: the copies are of a barrier's last requests, which have been sent by then. It gained too little elsewhere to keep.
