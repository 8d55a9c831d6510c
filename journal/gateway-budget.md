# What all workers together may cost the leader

**The problem.** Each worker had a toll of its own, and identities are free. An independent review stopped the leader with 85 workers that
each stayed within that toll, and drove it past 14 GB with 40 that kept taking new identities. `/readyz` said that it led throughout.
Three slow downloads also held all of the relay's memory, so honest workers waited for their keys and were marked unresponsive.

| test | before | now |
|---|---|---|
| `floods.rs`: 85 workers gain and lose keys | no proof in 60 s | the core is 2% busy; 117 MiB |
| `floods.rs`: 40 connections take new identities | past 1 GiB within 10 s | the core is 15% busy; 86 MiB |
| `floods.rs`: idle identities fill every place | a newcomer was still out after 60 s | it proves three batches |
| `hostile.rs`: eight fetches of 1 MiB beside 12 slow downloads | 34 s | under the test's 4 s |

The attackers send the longest lists that the protocol allows, which were 16,384 keys before and are 2,048 now. Those figures are with the earlier
scheduler. With the one that keeps few claims for each worker, the core is 1% busy in both floods, and the leader peaks at 51 MiB or less.

## Credit and lanes

A single rate for everybody would make honest replies queue behind the flood. So the gateway separates what it asked for from
everything else. Each order earns its connection *credit* for the answer, and time earns enough for heartbeats. What credit does not
cover draws on a *lane*, which has one rate for all connections. The leader's load is then its own orders times a constant, plus the lanes.

Options that were weighed and not built:

- **Dropping what was not asked for.** A second signed answer is evidence, and a dropped cache report misleads placement. Waiting loses neither.
- **Merging each worker's reports in the gateway.** It reorders `Cached` and `Prefetched`, which the scheduler reads together.
- **Limiting `accept`.** A flood of bare TCP connections, which costs an attacker nothing, would then fill the kernel's backlog for everybody.
  So a handshake takes its turn only once its first bytes are here, and a session only after a valid login.
- **Booking a lane's time on arrival,** as the old toll did. A connection could book and hang up, and the debt would grow without limit.
  Only the head of the queue books.

**A wrong guess:** that a hello of 2,048 keys costs the core about three sessions. At that price the second test kept it 73% busy. It now counts as nine.

**A mistake:** messages from workers were first capped at 256 KiB, on the word of a comment that no answer passed 121 KiB. Wide batches reach 512 KiB.
The cap is now derived from the limit on columns.

Bytes are counted under TLS, because padding and HTTP/2 frames that mean nothing never become reports.

## The relay

A transfer used to hold its blob in memory for turns of two seconds. A shared cache of blobs would let slow readers push out what
others are reading. Now a blob is sent from a file: the embedded store's own, the key cache's, or else a temporary one that its readers share.
The digest is checked during the transfer, so asking and hanging up no longer makes the leader read and hash a whole key.

Files are no slower. On the embedded stores, where every key is relayed, the first job of 24 new workers (`rollup`, 2^22 gates, `--network internet`)
took 6.7 and 7.2 s, against 7.5 and 6.4 s under 7abaf52, run alternately at a load of 38 to 59.

## What is not bounded

- Packets that the kernel drops still fill the link. That needs a filter in front of the coordinator.
- A connection can hold 256 KiB in its window and 513 KiB in an unfinished message. With every place taken, that is 6 GiB, reached at the lanes' rates.
- An attacker with more addresses than `--max-strangers` can push honest strangers out before their turn.
