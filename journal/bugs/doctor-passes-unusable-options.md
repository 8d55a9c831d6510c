# `doctor` passed options with which a coordinator cannot work

**How it showed.** It passed an `--api-ca` that held no certificate, an `--api` address that the machine lacks, and one that equals `--gateway`.

**Found by.** An independent review of the operator's commands.

**Cause.** It only saw that the file could be read, and did not look at the addresses.

**Fix.** It counts the file's certificates, and listens on a free port of each address.

**Test.** `it_names_an_authority_with_no_certificate_and_addresses_that_cannot_be_used` in `api/doctor.rs`.
