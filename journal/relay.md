# A relay with no state

## The problem

The example follower sent a transaction and waited for its receipt. A dropped transaction hung it in silence, it did not notice a reorganization, and one proved batch from a wrong root stopped it for good.

## Options

Unless a row says otherwise, only the chosen ones were built.

| question | options | |
|---|---|---|
| What does it remember? | A file of sent transactions, with their receipts | A second relay and a lost disk would each need their own handling. |
| | **Nothing: read the contract and the nonce at one block, and send what is missing** | A drop, a reorganization, a crash and a twin become one case. The price: after a restart it must find its old fee by outbidding it, and read the proofs again. |
| How many transactions wait? | One for each batch | A stuck one holds the rest, and each must be raised. |
| | **One, with the whole backlog** | `post` uses `verifyAll`, which shares the pairings. |
| Two accounts race | The later transaction reverts | It would lose the new batches that it also carries. |
| | **The contract passes over batches that are in** | Gas must then be estimated on the latest block. On the pending one, a replacement would seem to cost nothing. |
| A batch that cannot be posted | Pass over it unasked | A rollup would lose a batch in silence. |
| | Let the contract take the service's numbers, with gaps | The number is not in the proof, so anybody could jump to the last one. |
| | Stop, say why, and take a list of batches to pass over | Built first, and removed in the commit after it. The list only grew, every start read every proof since batch 0, and a contract deployed at batch N needed N entries. |
| | **Stop, say why, and take one pair of numbers: `--from BATCH --at NUMBER`** | One option solves all three. A wrong pair is caught, since the roots do not match. |

Everything is read by the block's hash. With a count from one block and a nonce from the next, a twin would post a batch again under a fresh nonce.
A refused transaction is told from a waiting one by the pending nonce, since each node words that error differently.

The first contract took only new roots and filled in the old ones, so it fitted only circuits with exactly two public inputs. `payments` has three.
The contract now takes every input and checks that the roots chain, and its three ways to post became one.

Two mistakes were found by reading, before any test showed them. At the fee cap the tip went on rising by a quarter, so after a long wait a dropped transaction would
have been sent again with the whole cap as its tip. And a backlog whose estimate was just under EIP-7825's limit would have been refused for ever, once a tenth was added.

We take alloy's small crates and not `alloy` itself, with no contract bindings, fillers or subscriptions.

## Details that its page leaves out

- It acts on a new proof at once. While nothing happens it looks at the chain less often: down to every 2 s while a proof is not accepted, and otherwise every 30 s.
- It repeats a call that a node has rate-limited a second later. The pause after a failed transaction doubles each time.
- It prints no line for a span that it finished with its batches' own proofs.
- A span that a restore gave up needs no rewind if one new span has just its batches, which `span --until` can arrange. If a lost batch comes again in any other way, the relay stops.
- If another statement in a span's place ends at an unknown root, it may be a longer span. The relay then warns until the service has enough batches to tell.
- If a restore loses the span before `--from`, a running relay reads all spans.
- With `--json`, an accepted batch's line has its `transaction` and `block` if it was mined while the relay ran, and a span's `batches`.
- It exits with 2 if a node is on another chain than `--chain-id` at the start, and uses none that is later.
