# Review: five fixes for lost data and wrong answers

An independent review looked for double pay, an honest worker's conviction, a liar's escape, and records or waits without a bound. **It only read the code, and ran no attack.**

| commit | what it fixed | found |
|---|---|---|
| dbc8f4e2 | [Lots were forgotten with their leader](../lots-pay.md#lots-whose-leader-dies). | While a false lot's trial waits for a damaged shard, its signer is paid in full for that batch. The lot's bundle also has one copy, so damage to it before the trial frees the liar. |
| 1bfc002d | [A repeated PUT could leave a blob on one node](../bugs/version-is-deleted.md). | Nothing. |
| f7d58993 | A judge could not get a bundle whose verdict a restore had lost. | Each piece has a time limit, but a bundle has none, and holders are asked in turn. So a hostile judge who sends a piece of junk each minute holds another's asking up for three days. |
| 5dd099cf | [A benched worker held a job for ever](../bugs/benched-worker-holds-a-job.md). | Nothing beyond its stated cost. |
| ae7f1d60 | [A destroyed slice freed a liar](../bugs/damaged-slice-frees-a-liar.md#a-slice-that-is-destroyed-first). | A cell recalls one chunk at a time. A worker that sends a piece every 5 s holds the other recalls, and their receipts, for 20 s a megabyte. That is bounded, and no job waits. |

f7d58993 changed the fault test `a_liar_is_slashed_though_votes_bundles_and_blocks_are_lost`. It is as strict as before: it asserts the same objection, withdrawal and slashing, and the market now dies too.
The market cannot read the bundles that it carries, since each piece is sealed to a key that a judge has signed.
