# Both stores went back unseen beside a coordinator that remembered

**How it showed.** A leader that remembered nothing answered at once, and under load passed the lost mark's number before the standby looked. The standby then took the new history for its own.

**Found by.** An independent check of the promises on 5b42e6e.

**Cause.** Marks were compared by number alone.

**Fix.** The records keep the last mark of each term, with its nonce. A standby looks for its own mark among those, and leaves an alarm in the bucket if it is not there. After a cold start the leader holds its answers for three seconds.

**Tests.** `api/both_stores.rs`: `one_coordinator_that_remembers_stops_a_leader_that_does_not`, whose leader now passes the lost number first.

**Cost.** Three seconds after every cold start of a group.
