# Streams of events that nobody read filled the leader

**Found by.** An independent tester of the clients.

**How it showed.** With a thousand failed jobs, each unread `GET /v1/events?from=0` took 6 MB. 515 of them killed a leader of 3 GiB.

**Cause.** A stream makes up to a thousand events at once, and only answers in JSON counted against their tenant.

**Fix.** A stream's unsent events count with those answers, if they pass 32 KiB. If there is no room the stream ends, and its follower resumes it. Each event is encoded only as it is sent.

**Test.** `events_count_against_their_tenant_until_they_are_read`, in the coordinator's `http/events.rs`.

**Cost.** A tenant with 128 MiB unread cannot catch up on a long stream until it reads or closes those.
