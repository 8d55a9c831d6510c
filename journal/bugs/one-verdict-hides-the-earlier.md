# One verdict that could not be shown hid all before it

**Found by.** An independent tester of the service.

**How it showed.** The bucket stopped taking writes between a verdict and its mark. `GET /v1/verdicts` then answered 503, even for verdicts that it had served before. A lost verdict did the same.

**Cause.** The call reads on until its page is full, and threw away what it had at the first error.

**Fix.** The page ends there, and the next call gets the error.

**Test.** `api/mending.rs`: `the_feed_stops_at_a_lost_verdict_until_it_is_given_up_and_its_ban_stays`.
