# `stake collect` reported less than it had sent

**Found by.** An independent test of the connectors.

**How it showed.** A post was mined while the `collect` transaction waited. The owner got 36,400,000 wei, and the command said 18,200,000.

**Cause.** It reported what was due before it sent the call. The contract pays what is due when the call is mined.

**Fix.** It reports the amount in the transaction's `Collected` event. It still reports what it had read if the node fails to give the receipt a second time, or if another call has collected first.

**Cost.** One more call of the node.

**Tests.** `collecting_reports_what_was_sent_though_a_post_came_after_its_reads`.

## Still open

A second independent test ran several `collect` commands at once. Each reported the whole pay, which was sent once. A command whose call fails does not know whether its own transaction or another's paid. We tried no fix.

`collecting_reports_nothing_if_another_call_was_first` is expected to fail.
