# With many uploads open, granted URLs escaped the quota

**Found by.** An independent tester of the clients.

**How it showed.** A tenant with 300 open uploads asked for a URL for the same slice of each, round after round, and stored junk there. With a quota of 64 MiB it kept 154.

**Cause.** Which slices have had a URL is kept only for a tenant's 256 freshest uploads, and junk does not give it away when the upload is read back.

**Fix.** The ledger, which forgets no open upload, [counts](uploads-outrun-the-collector.md) the bytes of its URLs. Beyond the largest witness there is no URL, and slices go through the leader.

**Test.** `an_upload_gets_urls_for_one_witness_whatever_is_forgotten_of_its_slices`, in the coordinator's `quota.rs`.

**Cost.** The count starts anew with each term.
