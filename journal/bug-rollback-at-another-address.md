# Stores that came back old at another address went unseen

**Found by.** An independent review.

**How it showed.** Both stores were copied, restored later, and used. The copy was then started at another address. It served, and used batch numbers again, although a coordinator, workers and clients that had seen the later time returned.

**Cause.** Two rules kept a rehearsal from stopping production, and both were too wide. A token counted only at the address that gave it. A coordinator's mark counted elsewhere only if no restore at all lay between.

**Fix.** All witnesses go by the *origin* of the stores. Only a restore onto other stores gives a new one: into an empty bucket, or at a new address. A mark of the same origin counts anywhere.

A first fix for marks of another origin went by the times at which the stores had moved. It missed stores that came back at their own address, and [was replaced](bug-replaced-stores-serve-again.md).

**Tests.** `store/tests/sealed.rs`: `witnesses_of_a_restore_that_took_a_job_stop_the_former_stores_at_any_address` and `production_may_move_before_a_rehearsal_and_after_one_that_it_has_outlived`.
