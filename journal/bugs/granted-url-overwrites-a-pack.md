# A granted URL could overwrite the pack of an acknowledged job

**Found by.** An independent review.

**How it showed.** A URL for a pack works for five minutes, even once its token is revoked. Its holder stored other bytes there after the job was acknowledged, and the job failed as `witness_lost`.

**Cause.** The URL wrote to the very key that the job's manifest names, and only the store checks a URL.

**Fix.** A URL writes to a key of its own, which depends on the token that asked for it. `stored` reads the pack from there, and writes it to a key for which no URL is ever signed.
So a URL can change nothing that was answered for, and a revoked token's URL nothing that another token confirms. A new leader takes a pack that was never confirmed only if it has its digest, and only for slots that no other pack has.
An independent tester found that last condition missing (`a_new_leader_prefers_what_was_answered_for_…`).

| also considered | why not |
|---|---|
| Signing a checksum, or `If-None-Match` | Today's clients send no checksum that S3 knows, and Garage has no conditional PUT. A thief could also ask for the checksum of its own junk. |
| A copy inside the store | A copy that was given up may be carried out later, and would take whatever is there by then. A late write of ours has the same bytes. |

**A second bug.** A new leader does not know whose URL stored a pack, and it took every such pack when it first read an upload back. So a revoked token's pack took slots that were still empty, and the tenant's own slices got `conflict`.
Now a token that asks for the upload's status gets only its own URLs' packs, and only `submit` looks at the others. It has named every slice by then, and a pack is taken only if it holds those very slices, so it does not matter who stored it. No format changed.
`what_another_tokens_url_has_stored_takes_no_empty_slot` and the next test in `api/uploads.rs` show it.

**Test.** `a_granted_url_can_spoil_no_slice_that_was_answered_for`, in the API tests. It replaces an expected failure that wanted the store to refuse the URL, which no S3 can be told to do.

**Cost.** Every slice now passes through the leader, and the store moves a granted pack three times. So `auto` no longer uses granted URLs. A rollup's slices never did.
A circuit of 2^25 gates that is wired at random puts 2 GB a batch on the leader's link, in each direction.
