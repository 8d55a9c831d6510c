# `proof --proof /dev/stdout` gave a corrupt proof

**Found by.** An independent test that played a rollup team.

**How it showed.** It exited with 0, and its summary lay over the start of the proof.

**Cause.** The file and the summary both went to standard output.

**Fix.** Every command notes the files that it writes. If one is standard output, the summary goes to standard error. Two options that name one file are an error.

**Cost.** None.

**Tests.** `a_file_that_is_standard_output_gets_no_message`.
