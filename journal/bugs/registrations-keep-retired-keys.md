# Any registration put off deleting a retired circuit's keys

**Found by.** A reading of the journal.

**How it showed.** By reading: while any tenant registered anything, no retired circuit's quota was freed.

**Cause.** One lock stood for all blobs that a registration might store.

**Fix.** A registration claims its id, and each blob before it stores or checks it. A deletion waits only if it would touch one of those.

**Cost.** A registration pauses while a deletion runs.

**Tests.** `an_endless_registration_keeps_only_the_shards_that_it_has_claimed`.
