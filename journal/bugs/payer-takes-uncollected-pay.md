# The payer could take pay that had not been collected

**Found by.** An independent review of the market, by reading.

**How it shows.** The payer posts a root with a leaf for a key of its own, and a `total` that leaves it out. That key collects the funds of the others. Owners also need the market for their paths.

**Cause.** The contract cannot check `total` against a root, and all roots share one fund.

**Options.** Only the last was built.

| option | why not, or why |
|---|---|
| A tree whose nodes have sums | It bounds one root. Old roots stay valid, and a new one can still move the same sum to other leaves. |
| A fund for each post, with leaves for that post's pay alone | It is safe, but an owner then pays gas for each hour's post. A post that is repeated, or made from rebuilt books, pays twice. |
| Posting the leaves behind the root | Owners then need no market. It stops no theft. |
| A second transaction that reserves each leaf | Earlier programs would run on a new contract. But pay that shows as posted can be taken until then, and the contract has two ways to pay. |
| **The contract keeps each key's sum** | A post can only raise a sum, and must fund the rise. A repeated post still pays nothing twice. Owners need no path, and so no market. |

**Fix.** `post` takes the keys whose sums have risen, up to 400 at a time, and `collect` takes only the key. The root now only names the market's sheet, so books are rebuilt as before.
The programs know a deployed contract of the first version by the length of its `payroll`, and use roots there.

**Cost.** About 7,000 gas for each key that has earned since the last post, and 26,000 for its first pay. With 256 busy workers a post takes 1.8 million, where it took 55,000. Collecting takes 10,000 to 26,000 less.
The market no longer reads every key that ever staked before a post. Earlier programs cannot use a new contract.

**What cannot be fixed.** A deployed contract keeps its code.

**Tests.** `the_payer_cannot_take_back_pay_that_it_has_posted`, `an_owner_collects_though_the_market_is_gone` and `a_contract_of_the_first_version_still_slashes_pays_and_rebuilds_books`.
