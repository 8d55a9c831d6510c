# Stores that came back old at another address went unseen

**Found by.** An independent review.

**How it showed.** Both stores were copied, restored later, and used. The copy was then started at another address. It served, and used batch numbers again, although a coordinator, workers and clients that had seen the later time returned.

**Cause.** Two rules kept a rehearsal from stopping production, and both were too wide. A token counted only at the address that gave it. A coordinator's mark counted elsewhere only if no restore at all lay between.

**Fix.** All witnesses go by the *origin* of the stores. Only a restore onto other stores gives a new one: into an empty bucket, or at a new address. A mark of the same origin counts anywhere. The records also say where the stores were last led, and when. If they turn up elsewhere, a mark of another origin counts too, if its restore fell between the last term at the old address and the first at the new.

Stores that came back at their own address [were still missed](replaced-stores-serve-again.md).

**Tests.** `store/tests/sealed/`: `witnesses_know_stores_from_before_a_restore_unless_that_may_have_been_a_rehearsal` and `production_may_move_before_a_rehearsal_and_after_one_that_it_has_outlived`.

**Cost.** A false alarm, if a witness of a rehearsal returns to a production whose address changed in the term after it. `restore --accept-loss` ends that, and keeps everything. The rule trusts clocks, but only to tell these two cases apart.
