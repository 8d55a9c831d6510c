# The payer can take pay that has not been collected

**Found by.** An independent review of the market, by reading.

**How it shows.** The payer posts a root with a leaf for a key of its own, and a `total` that leaves it out. That key collects the funds of the others. Owners also need the market for their paths.

**Cause.** The contract cannot check `total` against a root, and all roots share one fund.

**Options.** None was built.

| option | why not |
|---|---|
| A tree whose nodes have sums | It bounds one root. Old roots stay valid, and a new one can still move the same sum to other leaves. |
| A fund for each post, with leaves for that post's pay alone | It is safe, but an owner then pays gas for each hour's post. A post that is repeated, or made from rebuilt books, pays twice. |
| Posting the leaves | Owners then need no market. It costs gas for each key in each post, and stops no theft. |

**Still open.** All of it. The payer can as well refuse to post, so an owner risks what it has earned since it last collected.

**Tests.** `the_payer_cannot_take_back_pay_that_it_has_posted` is expected to fail.
