# Lots were paid twice after a restore

**Found by.** An independent test of pay across restores.

**How it showed.** A backup was taken while workers calculated a batch, which was then proved and paid. After a restore, 9 to 13 of its 47 lots got a second receipt under another run.

**Cause.** Lots were recorded under a fresh run id, and moved to the job's run at the acknowledgement. A market tells repeats only by the run.

**Fix.** Both now have the upload's id. If the lots may have had a receipt of their own, as after a change of leader, the job's run takes a fresh id.

**Options.** Receipts could name the upload. That changes the signed text, and every market's own code would have to learn a second rule.

**Cost.** None. A backup of an earlier version still has its lots under another id.

**Tests.** `lots_have_the_same_run_if_a_restore_brings_back_their_tab`.
