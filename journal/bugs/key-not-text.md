# One flipped bit in a key's name stopped every leader

**How it showed.** With the top bit of a letter set, no coordinator led, and `restore` exited with 2.

**Found by.** An independent review of 5b42e6e.

**Cause.** etcd's keys were decoded as text, so the whole page failed.

**Fix.** They are read as bytes. One that is not text is logged and passed over, and its record is mended like any that is missing.

**Tests.** `api/full_stores.rs`: `a_key_that_is_not_text_stops_no_leader`.
