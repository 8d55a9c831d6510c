# Two tenants could hold all the memory for calculators

**Found by.** [An independent review](../reviews/rows-and-inputs.md).

**How it showed.** A tenant may take half of `--calculator-memory-mib`, and a large calculator has fuel for hours. With two such calculations under way, every other batch of over 512 MiB waited. So did compiling.

**Options.** Only the last was built.

| option | verdict |
|---|---|
| A smaller share for each tenant | It takes three or four tenants then, and refuses large honest batches. |
| A limit on time | An input would fail or not, depending on the leader's load. |
| Spill finished witnesses to disk, and take turns between witnesses | One witness can take all that time. |
| **Evict work that has had its turn** | Chosen. |

**Fix.** Once the head of the queue has waited ten seconds, it evicts the youngest work that has run for that long. Evicted work goes to the back and starts again. It may then evict only work that has run twice as long as it last required,
so two calculations cannot evict each other for ever. The oldest is never evicted, so all work ends. It has at most half the memory, so the rest always suffices.

A batch that takes under ten seconds now waits at most about ten seconds for each call ahead of it. While calculations keep ending, the head never waits that long, so ordinary overload evicts nothing.

**Cost.** Evicted work is lost. Under a steady stream of short batches that need its memory, a long calculation ends only once it is the oldest.

**Tests.** `two_tenants_who_fill_the_memory_do_not_keep_a_third_waiting` in `intake/calculators.rs`, and those in `intake/rooms.rs`.
