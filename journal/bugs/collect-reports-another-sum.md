# `stake collect` reported less than it had sent

**Found by.** An independent test of the connectors.

**How it showed.** A post was mined while the `collect` transaction waited. The owner got 36,400,000 wei, and the command said 18,200,000.

**Cause.** It reported what was due before it sent the call. The contract pays what is due when the call is mined.

**Fix.** It reports the amount in the transaction's `Collected` event.

**Cost.** One more call of the node.

**Tests.** `collecting_reports_what_was_sent_though_a_post_came_after_its_reads`.

## Two commands at once

A second independent test ran several `collect` commands at once. Each reported the whole pay, which was sent once.

**Cause.** A command whose call failed reported what it had read as due. And two commands of one account sign the very same transaction, so each took the mined one for its own.

| option | result |
|---|---|
| Report the event of the mined transaction, and zero after a failed call | Two commands with the same transaction still both report it. |
| The same, and print the hash | A script must then add up by hash, and none does today. |
| **End each call with eight random bytes,** which both contracts ignore | No two commands sign the same transaction. One reports the event only if the mined input ends with its bytes. |

If the node cannot show the mined transaction within 5 s, the command fails and names the hash. It guesses no sum.

**Cost.** 128 gas, and one more call of the node. The loser of such a race may pay for a call that reverts. A command that was killed and repeated says zero if its first call was mined.

**Tests.** `collecting_reports_nothing_if_another_call_was_first` and `two_commands_that_collect_at_once_report_the_pay_once`.
