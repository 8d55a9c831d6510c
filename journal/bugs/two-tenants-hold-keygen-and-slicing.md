# Two tenants together held everybody's key generation and slicing

**Found by.** An independent review.

**How it showed.** With two large registrations under way, a tiny one waited until one of them ended. With two tenants slicing dear chunks, a third got a thread only when one of those was done.

**Cause.** Each budget left room beside one tenant, and no more.

**Fix.** Each tenant has one slicing thread of its own, for chunks of the usual size, and its own room for slices on their way to the store. Larger chunks still take turns, and the client can always slice.
Key generation has a side lane of 2 GiB. A step that finds the budget full runs there, and keeps its place in the queue. After 10 s it is stopped if another waits, and begun again in its turn.
So a small step waits at most about 10 s for each other tenant.

**Tests.** `tenants_whose_chunks_never_end_leave_threads_to_the_others` in the coordinator's `slicing.rs`, and `no_number_of_endless_steps_keeps_a_brief_one_out` in its `keygen.rs`.

**Cost.** Up to 2 GiB more for key generation, and 650 MiB for each tenant that is sending plain witnesses. A step that is stopped loses its work.

**Large steps take turns.** A large step still waited for the whole key generation of each tenant ahead, which can take hours. Stopping such steps for each other would only have destroyed their work.
Now the step that makes the keys keeps each chunk that it has finished. When another step waits, it is stopped and goes to the back of the queue. In its next turn it reads the circuit again, and makes only the chunks that are left.
A turn ends no sooner than 10 s after its first new chunk, and no sooner than twice the time that it took to reach that chunk. So every turn makes progress, and reading again takes at most a third of it, whatever other tenants do.
The tests are `two_of_the_largest_that_make_headway_give_a_third_its_turn_and_then_go_on` in `keygen.rs`, and `key_generation_that_is_stopped_after_each_chunk_…` in the prover's `keys.rs`.

**Steps that cannot be put aside.** Converting a file, checking it, and reading it up to the first new chunk keep their state in the memory that another step waits for. So a large step still waited for that much of each tenant ahead, which grows with that tenant's file.

| option | why not, or why |
|---|---|
| 6 GiB for each tenant | A few tenants could kill the leader. |
| Write that state to disk. | Every converter would need a stored form. It was not tried. |
| Stop steps in the main budget, with turns that double. | A newcomer would wait for a turn as long as the other step's age. |
| **Let a step of any size into the side lane, the shortest first.** | Key generation may take 18 GiB, not 14. That needs three tenants with the largest files at once. |

A step leaves that lane once it has run for longer than some waiting step's patience. That is 10 s at first, and then twice the waiting step's own longest run. So a step waits a few times its own length for each rival, however long that one is.
The tests are `a_large_step_does_not_wait_for_two_of_the_largest` and the one after it.

**A stream of new steps** could then keep a long one from ending there. Never stopping the oldest would let an endless step hold the lane. So a step's sure turn doubles each time that it loses its work, and it loses under twice its length in all.
A step of up to 1 GiB would wait for those turns, so it gets its first 10 s in a lane of its own. That costs 1 GiB more.
The tests are `a_stream_of_short_steps_of_any_size_does_not_keep_a_long_one_from_ending` and the one after it.
