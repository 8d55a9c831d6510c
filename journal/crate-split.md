# Why is the coordinator four crates?

At 80150ee it was one crate of 17,864 lines. [Its state machines](three-machines.md) were meant to have no I/O, but only review held them to that, since every store and the runtime were in scope.
An edit of an HTTP route rebuilt the leader too.

| option | outcome |
|---|---|
| Modules, as before | Nothing stops a state machine from calling a store. |
| A crate for each of the three machines | Not built. They share the records, which would need a fourth. |
| **One crate below the leader, and one above it** | Chosen, in 67b33e3 and 17f3896. |

| crate | lines just after the split | what the compiler now enforces |
|---|---:|---|
| `state` | 6,654 | The ledger, proving and the fleet depend on no store, runtime or socket. |
| `writes` | 70 | `state` and `store` agree on writes, and neither depends on the other. |
| `coordinator` | 7,401 | The leader cannot call the routes or intake. |
| `api` | 6,685 | An edit here rebuilds none of those. |

The sum is larger than before, and includes the features that had landed meanwhile. Tasks and large values had done their own I/O. They are now data in `state`, and the coordinator's `tasks` and `storing` carry them out.
Intake shares its crate with the routes, which are its only caller.

The tests of the core stay in the coordinator's crate, because they perform real tasks on blobs in memory. We did not time the split by itself. [The suite's time](suite-time.md#the-edit-loop) has the edit loop as it is now.
