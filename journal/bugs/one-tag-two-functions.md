# One tag named two chunk functions

**Problem.** An independent review gave 80150ee's `evidence verify` the true answer for a quintic chunk, and it convicted. Since ac7ffc7a, a shard may keep constraints and solve past a fifth power. 80150ee calls such a shard malformed, yet the request's tag stayed `shardproof/4/request`. So a dishonest coordinator could also have had an honest worker of 80150ee sign a refusal that later judges convict. The worker protocol had been raised, but nobody signs that number.

| option | why not |
|---|---|
| A new tag for every request | Live runs' signed replies would be void, and an accuser can still write tag 4 |
| No verdict on these shards under tag 4 | A later worker would still sign an answer that 80150ee convicts |
| Refuse both new relations under tag 4 | 80150ee accepts a shard of those relations that uses neither extension |

**Fix.** Under tags 4 and 5, exactly the shards that use an extension are malformed. Circuits in the quintic and `lookups` layouts are asked under tags 6 and 7, which 80150ee cannot read. The check runs for each request, since a worker's cache serves all tags. `cli/tests/api/tags.rs` gives the same bundles to both builds' judges.

**The builds in between.** Workers later than 80150ee and earlier than this fix gave the extended answer under tags 4 and 5, and our judge convicted them for it. A reading of the changelog found that. The judge now acquits that answer as well as the refusal. No coordinator asks such a request, so no liar gains by it. The same test shows it.

**Also seen.** Tag 4 now decodes with several bases or a query about lanes. 80150ee neither signs nor judges those, so the builds cannot disagree on them.
