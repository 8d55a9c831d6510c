# `configure`, `certify` and `setup` destroyed files in use

**How it showed.** `configure` replaced a live authority and its tokens. `certify` emptied the certificate on a full disk, and made a new key in silence. `setup` replaced any file.

**Found by.** An independent review of 5b42e6e.

**Cause.** `configure` looked for only one of its files, and all three wrote in place.

**Fix.** Each writes a draft, syncs it and renames it. `configure` refuses if any of its files exists, and `setup` if other bytes are there. `certify` makes a key only if there is no certificate either, and says so. It refuses a `ca.key` that is not the key of `ca.pem`.

**Test.** The first three tests of `crates/service/cli/tests/operator/files.rs`.

**Cost.** To replace a setup, remove the file or choose another name.
