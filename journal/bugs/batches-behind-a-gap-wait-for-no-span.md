# Batches behind a failed one waited for a span that could not come

**How it showed.** Under `span --only`, a batch stayed `queued` for 182 s beside an idle fleet, against P8 and P71. The batch before it had failed.

**Cause.** Spans cover batches in order, so none passes a failed batch. Those behind it had no run, and their deadlines ran. A batch that was never sent did the same.

**Fix.** The ledger gives such a batch its own run once it has waited 30 s. Its witness is then kept, so it still joins a span when the gap is filled. A batch whose upload got a slice in the last 30 s is no gap.

Repeating that check showed a second way to fail by waiting, which broke P60. A batch had a deadline below `--max-wait`, and so failed on every retry. Now any batch gets its own run at half its deadline, unless its span has begun.

| not chosen | why |
|---|---|
| Prove them at once | Batches that are sent side by side arrive out of order, and each would be proved twice. |
| Stop their deadlines | A job that nobody attends to would never end. |
| Leave it to `span` | It needs a new call, and does nothing while the command is down. |

**Tests.** `batches_behind_a_failed_one_get_runs_before_their_deadlines` and the next two, in the coordinator's `core` tests.
