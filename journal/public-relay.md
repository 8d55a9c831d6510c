# A relay for a public network

**The problem.** A trial of 507f417b as a rollup team found a relay that suited only anvil. It took one node and no chain id. It offered a tip of 1 wei when recent blocks showed none, and would have needed 38 minutes to reach 0.001 gwei. Idle, it made 12.6 calls a second, or 1.1 million a day. It exited at a change of circuit, and advised dropping the good proof. With it dead, every metric was healthy.

## Several nodes

| option | why not |
|---|---|
| A fallback layer under each call | The reads of one look would go to different nodes, and a block's hash from one is unknown to another. A node that answers, and has stopped following the chain, is never left. |
| Ask all nodes for everything, and take a majority | It multiplies the calls. Nodes are trusted, so it gains nothing that is promised. |
| **Read one, and send to all** | chosen |

A survey asks each node for its chain and its height, every 30 s and after each failed look. The relay reads one of the highest, and after a failure prefers another. A silent node holds up the others for 2 s.

Sending to all matters for [the fence](bugs/restarted-relay-leaves-a-withdrawn-post.md): the old post may wait in only one pool. So the pending nonce is the highest of any node, and an empty transaction is raised until no node refuses it. A node that refuses everything thus makes it cost 21,000 gas at `--max-fee-gwei`.

## Few calls

| option | why not |
|---|---|
| An option for the period | A default that suits a hosted node makes the tutorial and every test wait for it. |
| Subscribe to new blocks | It needs WebSockets, and a second way to notice a silent node. |
| Cache reads by the block's hash | A node that is taking in a block can answer wrongly for it, and the cache would keep that. The last check before a post must be fresh too. |
| **Pause for an eighth of the time since anything happened** | chosen, with 2 s at most while a proof is unconfirmed, and otherwise 30 s |

A look that finds the block at which there was nothing to do is one call. Proofs come by a long poll of the service, so none waits for the pause.

These are the calls that anvil logged in each minute after one post, with 12 s blocks and 12 confirmations. Each is one run.

| minute | 1 | 2 | 3, accepted | 4 | 6 | 9 |
|---|---:|---:|---:|---:|---:|---:|
| before | 731 | 711 | 758 | 833 | 826 | 833 |
| now | 163 | 57 | 71 | 33 | 23 | 16 |

So an idle day takes about 23,000 calls in place of 1.2 million. For an hour after it learns of a rewind, the relay stays at 2 s.

## A change of circuit

A registry's relay must learn of a verifier while it runs.

| option | why not |
|---|---|
| Ask the rollup for `verifier` and `nextVerifier` | Only our example has them. After two changes a restarted relay would not find the one in between. |
| Search the chain's events | Hosted nodes limit the range. |
| Reload all options on SIGHUP | It is a second way to start, for one list. |
| **A file that is read again while a circuit has no verifier** | chosen. It also suits a ConfigMap. |

`Rollup.sol` gained `changeCircuit`, as the other example has. The verifier, its width and the batch of the next change share one slot, so a post reads one more word. The relay waits for that call only if the contract has it, and has taken a batch already. Otherwise the address is more likely wrong, and it exits as before.

## After a deletion

The relay keeps no place, and used to find it by comparing every proof with the contract. Deleted proofs cannot be compared, and any of their numbers may have been skipped, so the first kept proof's position is unknown.

| option | why not |
|---|---|
| Ask for `--from` and `--at` | A retention would then stop every relay at its next restart. |
| Go by the rollup's root | Roots can recur, and the relay would post a cycle twice. |
| Treat them as batches that a restore has lost | That reads one statement for each, which is 350,000 calls for a year of batches. |
| **The same, but jump first** | chosen. The contract has no more of the kept proofs than are published, so only that many last positions, and 64 more, are read. |

A position among the deleted ones is taken on trust, unless it holds a withdrawn proof. A repeat of a deleted batch is known as one only if its position was read. Otherwise it stops a rollup's relay, as any batch from a wrong root does. The first test of that expected a stop among the last 64 positions, which was a wrong guess.

## Health

The service could have been told what is settled, but the relay's token should be read-only, and a dead relay tells nothing. So Prometheus scrapes the relay. The lag counts from the service's acknowledgement, so no restart resets it. `/healthz` has no token, and a node's error can quote its key, so it gives only fixed words.
