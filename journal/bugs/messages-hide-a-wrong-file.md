# Three wrong files still got messages that hid the cause

**Found by.** Sending the files of an earlier independent test through every client.

| file | what was said | cause and fix |
|---|---|---|
| A .wtns file with its values first, from Python or TypeScript | The job failed: a value is not below the modulus. | They read the public inputs at a fixed place. They now look at the first section's type. |
| The same, in one call | The file is cut off. | The section's length was checked before its type. |
| Another Noir program than was registered | A temporary file has too many values. | `submit` now checks each witness as it is made, and names the program. |

**Cost.** None.

**Tests.** `mistakes` in `tests/clients/`, `a_witness_whose_values_come_before_its_header_is_told_so` and `a_noir_rollup_reaches_its_contract_past_a_liar`.
