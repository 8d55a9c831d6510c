# Usage

## The problem

A bill took the operator's own script over the JSON receipts, which had to join `NAME` and `NAME.spans`. A tenant could read nothing.

## The choice

Usage is a sum over the feed of receipts, by tenant and day. The leader keeps the sums in memory, and saves them in one blob with its place in the feed. It starts only when somebody first asks, and then follows the feed once a minute.

| option | why not |
|---|---|
| Counters in the metadata store, committed with each receipt | One more record and its copy in every job's commits, and in each mark. The counters could also disagree with the receipts after a restore, and would know nothing of earlier receipts. |
| Read the receipts at each call | A month at 15 batches a second is 39 million. |
| Add up the jobs | They can be deleted, and a job keeps only its latest run. |

None of those was built. The chosen one changes no format, costs nothing until it is used, and can always be made again: a damaged blob or a new `history` starts the count over. Once it is used, the leader reads each receipt one more time.

A second receipt pays lines that the first left unchecked, and nothing in it says that it is one. Its run's id is the first's inverted, so the sums remember the latest 4,096 runs with unchecked lines.

A receipt does not say how many batches a span has. So a tenant with `--only` shows spans and gates, and no batches.
