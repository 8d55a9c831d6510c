# An independent review of spans

The reviewer wrote none of this code, and compared the ledger's kept witnesses and plans, the intake's copying, `span`, `Registry.sol` and `CommittedRollup.sol` at 7032c83a with [spans.md](../../docs/spans.md).
It was a few minutes of reading. No finding was reproduced, and no test was run.

It found no way to settle a span with a batch left out, repeated, swapped or changed, or another rollup's, and none for a tenant to read or join another's witnesses.

## Findings

| | severity | finding | state |
|---|---|---|---|
| 1 | medium | The first batch of the spans can only rise, so one mistake passes over batches for good. | fixed, with a test |
| 2 | low | A span's copy of the witnesses is outside its tenant's quota. | [fixed](../bugs/spans-have-a-second-quota.md), with tests |
| 3 | low | The API takes a span that leaves out a published batch which was not kept. | open |
| 4 | low | With `--only`, a `--max-wait` beyond a batch's deadline lets that batch fail. | [fixed](../bugs/batches-behind-a-gap-wait-for-no-span.md), with a test |

1. `set_spans` takes the greater of `from` and the recorded `next_batch`, even if no span has been proved there. After a mistyped `span --from 100000`, neither `--off` nor another `--from` brings it back. After `span --off`, a plain `span` passes over the batches that were published meanwhile, and no later `--from` can cover them. `settle` then reverts with `LeavesAGap` until their own proofs are posted. The floor could be the end of the last proved span.
2. The copy is an upload of the tenant `NAME.spans`, and `stored_bytes` counts by name. So a tenant can hold its quota and a span's witnesses besides.
3. `may_plan` looks only for kept and unpublished batches before `first`. The command never asks for such a span, and the example contract refuses it.
4. Nothing ends a span because a deadline is near. The defaults are safe, at one hour and six, and the page says that deadlines still apply.

The review did not examine `relay --spans`, the verifier's contracts, or a restore with kept witnesses beyond seeing that a backup copies them.
