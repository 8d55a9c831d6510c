# A refused `submit` stored 32 MB outside the quota

**Found by.** An independent tester of the clients.

**How it showed.** With a quota of 16 MiB, ten refused calls on one upload left 295 MiB in the store, for as long as the upload stayed open.

**Cause.** The manifest, with the caller's public inputs, was saved before the ledger compared those with the upload's statement. Each other list got a blob of its own.

**Fix.** They are compared first, so an upload has one manifest. That is counted with its packs.

**Test.** `a_refused_submission_stores_nothing`, in the API tests.

**Cost.** The public inputs are hashed once more.
