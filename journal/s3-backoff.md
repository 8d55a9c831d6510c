# Backing off when S3 says to slow down

**The problem.** A request that got 429 or 503 was repeated after 50 ms, then 100, 150 and so on, like any other failure. By arithmetic that is 24 tries in its 15 seconds, and all requests that were refused together came back together.

**Chosen.** After those two statuses the pause doubles from 100 ms up to 3.2 s, and each is drawn between half of that and all of it. That is about 11 tries in 15 seconds. With several endpoints, the others are still tried at once.
Other failures keep the short pauses, so a store that restarts is found as soon as before.

| option | why not |
|---|---|
| The retries of the `object_store` library | They stay on one endpoint, and hide each attempt from the code that chooses among Garage's nodes and tells damage from an outage. |
| One pause for the whole store | Amazon limits each prefix by itself, so a throttled upload would hold up the marks, and with them every job. |
| Obeying `Retry-After` | A request lasts 15 seconds at most, and the pause reaches seconds within five tries. |

**A trap.** A request that has made no progress for a second is joined by another attempt. That rule would have cut every pause to a second, so it is off during a pause.

**Cost.** Garage also says 503 while it lacks a quorum, so a request may notice the end of that up to 3.2 s late, where it was 1.2 s.

**Test.** `a_store_that_says_to_slow_down_is_asked_ever_less_often`, in the lab's `stores/transfers.rs`.
