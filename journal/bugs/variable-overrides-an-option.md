# A variable overrode `--s3`, and a rehearsal took over production's bucket

**Found by.** An independent test of the operator's tools.

**How it showed.** The shell had `AWS_ENDPOINT_URL_S3` set to production's S3. `restore --rehearsal --s3 SPARE` exited with 0, left the spare bucket empty, and wrote to production's.

**Cause.** The S3 library reads about forty `AWS_*` variables, and keeps two endpoints. We set the one that loses. The guard against rehearsing on production compared the address in `--s3`.

**The same mistake elsewhere.**

| setting | what it did |
|---|---|
| `AWS_VIRTUAL_HOSTED_STYLE_REQUEST` | It dropped `--s3-bucket` from every URL. |
| `AWS_SESSION_TOKEN` | Another key's token went to the store, with the key of `--s3-access-key`. |
| `AWS_SKIP_SIGNATURE` | That key was not used. |
| `PRIVATE_KEY`, `SIGNER_URL`, `SHARDPROOF_ROLLUP`, `SHARDPROOF_REGISTRY`, `SHARDPROOF_TICKET`, `SHARDPROOF_MARKET_URL`, `SHARDPROOF_MARKET`, `SHARDPROOF_OPEN_ADMISSION` | Each made a command refuse an option that excludes it, such as `--keystore`. |

**Fix.** The settings now fix the endpoint, the bucket, the region and the key, after the library has read the environment. Before any command line is parsed, the variables of the options that it rules out are removed.

Reading no variable at all would be simpler. But the manual promises `AWS_*` for credentials, and dropping `AWS_SERVER_SIDE_ENCRYPTION` in silence would be a bug of its own.
`HTTP_PROXY` and `SSL_CERT_FILE` still apply, since no option names a proxy or replaces the system's authorities.

**Cost.** A temporary key must be given whole in `AWS_*`. Each command line is parsed twice.

**Tests.** Both of `api/environment.rs`, and `either_rule_of_admission_beats_the_variable_of_the_other`.
