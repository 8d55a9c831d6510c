# A tracer keeps the descriptors that its command inherited

**How it shows.** `prove` or `submit` is started with a descriptor beyond the first three, as by `flock FILE shardproof prove` or `3>&1`. That lock or pipe stays open after the command, until the trace has ended.
It happens once for each calculator and cache. Standard input, output and error are not held.

**Found by.** An [independent review](../reviews/tape.md) of 0db82e59.

**Cause.** A child inherits every descriptor that is not marked to close on `exec`, and the caller's are not. The tracer is the first child that outlives its command.

**Fix.** Just before it starts a tracer, the command marks every descriptor from 3 on to close on `exec`. Closing them in the child would leave them open until that first runs.

**Test.** `the_tracer_holds_nothing_that_its_command_has_inherited`.
