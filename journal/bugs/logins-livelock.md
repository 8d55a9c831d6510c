# A fleet that dialled at once never got in

**How it showed.** 6,000 workers dialled together, and 63 had joined after two minutes.

**Cause.** The gateway holds 1,024 connections that have not logged in, and closed the oldest for each newcomer. A closed worker dialled again within 150 ms. So each was pushed out before its handshake could end.

**Fix.**

- Up to half of those places are sheltered for five seconds, from a connection's first bytes. An idle socket gets no shelter, and the other half turn over as before.
- A worker's pause doubles up to two seconds, with jitter. It stays short if the port is closed, so that a restarted coordinator does not wait for its workers.
- `--max-workers` is 16,384 by default, and was 2,048.
- Each join swept the grants of all sessions under one lock. It led the profile, and joins slowed from about 1,000 a second to 250 as the fleet grew. The sweep now comes once in many joins.

| 10,000 workers in 20 hives | all have joined after |
|---|---:|
| **All four, on 32 quiet cores** | **5.9, 5.8 and 5.6 s** |
| The first three, on a shared machine with a load of 75 | 21.5 and 21.4 s, with about 40 s of the coordinator's CPU |
| The same, in ten hives that share eight of those cores with the coordinator | 36.8 s |
| The first three and `--max-strangers 16000`, at a load of 75 | 13.1 s, with 25 s of CPU |
| All four and a draft of the new scheduler, at a load of 150 | not within 45 s, twice |

These are `joined_s` of `shardproof-lab bench --network loopback --workers 10000 --hive 500`. The shelter and the back-off were not timed apart, and the old code was not timed in turn with the new.
The roofline is the gateway's own budget of 2,000 handshakes a second, and the quiet runs kept that rate.

**Options that lost.** More places are quicker on a busy machine, but each stranger can make the gateway buffer 256 KiB, and a larger fleet would livelock again. Accepting no connection while the places are full would let a flood from one address keep out all others.

**Cost.** With open admission, a flood can now open eight times as many sessions, and hold eight times as many. With long hellos it kept the core 20% busy, so the entries of all hellos are held to their former rate, and it now takes 4%. A flood that holds every shelter leaves newcomers half as many places.

A worker's connection for fetching [had the same trouble](fetch-is-a-stranger.md).

**Tests.** `some_of_a_crowd_have_time_to_log_in_and_keep_no_newcomer_out` in the coordinator's `connection_limits.rs`, and the worker's `backoff.rs`.
