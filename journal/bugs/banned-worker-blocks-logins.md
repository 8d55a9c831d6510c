# One banned worker blocked every login

**How it showed.** With one ticket and 900 connections, it kept new workers out for 75 s.

**Found by.** An independent review of 5b42e6e.

**Cause.** Connections waited in the queue for sessions before they counted as their key's. A long hello was charged to that queue before the ban was looked at.

**Fix.** A key has one place in the queue. A hello is charged only once the core has taken it.

**Tests.** `a_key_has_one_place_in_the_queue_for_sessions` in the lab's `gateway/hostile.rs`.
