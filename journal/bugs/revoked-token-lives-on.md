# `token revoke` said "revoked", and the token worked on

**Found by** a reading of the manual. An independent test then showed it.

**How it showed.** The coordinator read its tenants file through a hard link, as through a container's mount, and `sed -i` had replaced the file. The token submitted a batch 8 s after its revocation. So did one that was removed by hand, in an edit with a mistake elsewhere.

**Cause.** The command only wrote a file. A coordinator kept every old token if the new file was invalid.

**Fix.** The command asks each coordinator of `--url` whether it accepts that hash, and fails unless all refuse it within 10 s. With no URL it says only that it has changed the file. Comparing the file's digest would fail for copies that differ in a comment.

An invalid file now still revokes the tokens that it no longer names. Refusing all tokens would make each typing mistake an outage.

**Cost.** With `SHARDPROOF_URL` set, the command fails until the file has reached every coordinator, and while one is down. A file that is cut short locks out the tokens that it lost, until it is mended.

**What is left.** No command can reach a file that a mount has cut off. Without a URL, nothing shows that.

**Tests.** `a_token_is_called_revoked_only_once_the_coordinators_refuse_it` and `a_mistake_elsewhere_in_the_file_keeps_no_token_alive`, in `cli/tests/operator/credentials.rs`.
