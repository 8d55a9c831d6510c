# A damaged `--s3-ca` gave only "builder error"

**Found by.** Following a lead about the output of `restore --cell`.

**How it showed.** With a certificate that was cut short, it printed `cannot look for cell 1: check the S3 settings: builder error`.

**Cause.** The HTTP library keeps the reason in its error's source, which we dropped.

**Fix.** The error names the file and the reason.

**Test.** `a_damaged_authority_of_the_bucket_is_named`.
