# A pack that came through a granted URL was not checked

**Found by.** An independent check of a record of clients' calls.

**How it showed.** One flipped bit, in the tenant's PUT or in one read, gave an acknowledged job that failed as `witness_lost`.

**Cause.** The leader checked only the pack's length before it moved it.

**Fix.** It checks the digest.

**Cost.** The leader hashes each such pack once.

**Tests.** `a_granted_url_takes_only_its_pack`.
