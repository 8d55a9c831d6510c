# Ordinary files were refused, or got a message that hid the cause

**Found by.** An independent test that played a rollup team.

**How it showed.** A list of files in `--config` was read as one name. A circuit or calculator from a pipe was read twice. A witness whose values came first was blamed on its field. A long number in a Prover.toml was not told to take quotes. A slip in the tenants file had no line. And `proof --spans --wait` did not wait for a span to begin.

**Cause.** Each was overlooked.

**Fix.** A list is the option repeated. A pipe is copied first. The three messages name their causes. `--wait` waits while spans are on.

**Cost.** None.

**Tests.** `plumbing.rs`, `a_long_number_without_quotes_is_told_to_take_them` and `a_proof_can_be_awaited_before_its_span_has_begun`.
