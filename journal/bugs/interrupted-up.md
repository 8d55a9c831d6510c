# An interrupted `up` never started again, and left its secrets readable

**How it showed.** After Ctrl-C in the first `up`, the folder had half a setup, or stores that were never founded. The stores' secrets were readable by all.

**Found by.** An independent review of 5b42e6e.

**Cause.** The setup was written in place, and the stores counted as founded once their addresses were chosen.

**Fix.** The setup appears whole. Stores are founded afresh until they have served once. The folder and the secrets are for their owner alone.

**Test.** `an_interrupted_up_carries_on_and_keeps_its_secrets` and `a_setup_is_written_whole_and_never_replaced` in `crates/service/cli/tests/operator/files.rs`.
