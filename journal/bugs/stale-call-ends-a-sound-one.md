# A stale try of a plain upload ended the sound one with `conflict`

**Found by.** An independent tester of the clients.

**How it showed.** A proxy broke a call for its caller, and passed its start on late. The client's second try was then refused as `conflict`, and no job was made.

**Cause.** The call that arrives last takes an upload over. The other got a final error, as if it had to be the one that was given up.

**Fix.** It gets `unavailable`, so a client that is still there goes on from the offset.

**Test.** `a_call_that_a_stale_one_overtakes_may_be_repeated`, in the API tests.

**Cost.** None.
