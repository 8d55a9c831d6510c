# Two tenants together held everybody's key generation and slicing

**Found by.** An independent review.

**How it showed.** With two large registrations under way, a tiny one waited until one of them ended. With two tenants slicing dear chunks, a third got a thread only when one of those was done.

**Cause.** Each budget left room beside one tenant, and no more.

**Fix.** Each tenant has one slicing thread of its own, for chunks of the usual size, and its own room for slices on their way to the store. Larger chunks still take turns, and the client can always slice.
Key generation has a side lane of 2 GiB. A step that finds the budget full runs there, and keeps its place in the queue. After 10 s it is stopped if another waits, and begun again in its turn.
So a small step waits at most about 10 s for each other tenant.

**Tests.** `tenants_whose_chunks_never_end_leave_threads_to_the_others` in the coordinator's `slicing.rs`, and `no_number_of_endless_steps_keeps_a_brief_one_out` in its `keygen.rs`.

**Cost.** Up to 2 GiB more for key generation, and 650 MiB for each tenant that is sending plain witnesses. A step that is stopped loses its work.

**Still open.** A large step waits its turn behind one step of each other tenant. Memory is finite, and a step cannot be put aside and resumed.
Stopping large steps for each other was considered, and loses more than it gains: two honest tenants with large circuits would keep destroying each other's work, and a third could make them.
`a_large_step_does_not_wait_for_two_of_the_largest` is expected to fail.
