# One limiter, one back-off

**Problem.** A review counted a dozen limiters and three types of back-off, all written by hand. Most already stood on tokio's `Semaphore`. What they repeated was the code around it.

| what was repeated | where | now |
|---|---|---|
| a weighted semaphore that clamps what is asked | examined chunks, the blob proxy, reads, a tenant's memory, the client's backlog | `Limit`, on `Semaphore` |
| a pool, or else the tenant's reserve | memory, slicing threads, calculators | `Reserve` |
| a map of tenants behind a mutex | allowances, reads, spools, calculators, registrations | `PerTenant` |
| a virtual-scheduling rate | the gateway, forwarded connections | `Rate` |
| a pause that doubles | the client, redialling, resting standbys, registrations, the store, the relay, the scaler | `Backoff` |

No bound changed, and no speed was sought or measured.

| library | why not |
|---|---|
| `governor` 0.10 | The gateway charges a long hello afterwards, as a debt, and serves large draws in turns so that a small one waits one round. It has neither. It fits forwarded connections, but two rates would be one more than now. |
| `backon` 1.7 | Its back-off is an iterator that cannot be copied, and its jitter only lengthens a pause. That fits three of the seven. The others have a count of failures, in an atomic or a state machine, and the pause is one line of that. |

We read both, and built neither in.

Three rules have one user each, and stay beside it on a `Semaphore`: `Rooms` evicts long work, `Window` halves when the store is slow, and the gateway's `Credit` is earned by orders. The scheduler keeps its own doublings, which count in its own units.
