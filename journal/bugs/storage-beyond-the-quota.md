# Spools, granted URLs and failed registrations escaped the storage quota

**How it showed.** With a quota of 16 MiB, a tenant filled the coordinator's disk with one file, and stored 300 MiB at URLs for 17 bytes. Thirty files with a flaw in their last row left 304 MiB of keys for good.

**Found by.** An independent review of 5b42e6e.

**Cause.** None of the three was counted. A URL did not sign the length, and any digest got another. Keys were stored before the whole file had been checked.

**Fix.** A circuit's file counts against the quota while it arrives, and a tenant's files take no more of the disk than they leave free.
A URL signs its pack's length. The S3 client refuses to, so `blobs/length.rs` signs its URL again. A slice is granted in one pack only. Otherwise it goes through the coordinator, which stores it once.
The whole file is checked before the first key is stored, and room for the keys is kept from then on. If they are never registered, they count for the rest of the term.

**Test.** `a_circuits_file_counts_against_the_quota_while_it_arrives` and `a_granted_url_takes_only_its_pack` in the API tests, the prover's `a_flaw_in_a_late_row_is_found_before_any_key_is_made`, and the core's `keys_count_from_before_the_first_is_stored_and_nothing_takes_their_room`.

**Cost.** A circuit of over 2^20 rows that has partial sums is read once more before its keys are made. The leader's disk needs twice the room of the files that one tenant sends at once.
