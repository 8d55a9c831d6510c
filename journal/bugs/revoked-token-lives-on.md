# A revoked token went on reading and writing

**How it showed.** Forty seconds after its revocation, a token's stream of events showed later jobs, and its upload took a batch for another statement.

**Found by.** An independent review of 5b42e6e.

**Cause.** A token was checked once, when a call began, and a call can be kept open for ever.

**Fix.** A connection is closed as soon as the token of its latest call leaves the tenants file. That ends its body, its answer and its stream, on a standby that forwards too. Key generation for that token stops as well.

**Test.** `a_revoked_token_neither_reads_on_nor_writes_on`, in the API tests.

**Cost.** A call that is open when its token is replaced breaks, and must be repeated with the new one.

A URL that was granted for a pack was [a bug of its own](granted-url-overwrites-a-pack.md).
