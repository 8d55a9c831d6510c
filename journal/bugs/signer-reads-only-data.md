# A remote signer that reads only `data` signed an empty call

**Found by.** An independent test of the connectors to a chain, by reading.

**How it showed.** With an imitation of such a signer the relay said that it had signed another transaction, and posted nothing. No real signer was run.

**Cause.** The call was sent only as `input`.

**Fix.** `eth_signTransaction` gets both names.

**Cost.** The request is twice as long.

**Tests.** `a_signer_that_reads_only_data_signs_the_whole_call`.
