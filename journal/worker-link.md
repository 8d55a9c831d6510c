# How workers connect

## Finding a new leader

The budget for a failover is a few seconds, most of which the metadata store's lease takes. A frozen
leader is the hard case: its sockets stay open, so a worker gets no error.

| option | |
|---|---|
| Notice silence, then dial each coordinator in turn | Adds a timeout to every failover. A short one makes a whole fleet redial whenever the leader is busy. Not built |
| Dial when the session breaks | What happens anyway with one coordinator, so it could be measured |
| **Stay logged in at every coordinator; the new leader speaks first** | No timeout and no handshake. Costs an idle connection to each follower |

1,000 worker processes and two coordinators on the embedded store, on one 32-core machine that was
busy with other work (load average 85 to 110). The leader was killed, three times each way. Times
run from the first worker's welcome, read from the workers' logs, so they leave out the election.

| | to the median worker | to the last |
|---|---|---|
| dialling a restarted coordinator | 140, 370, 428 ms | 288, 615, 569 ms |
| already logged in at the follower | 45, 37, 32 ms | 256, 110, 122 ms |

In the same run an idle worker had 2 threads and 1.3 MiB of proportional memory (18 MiB resident,
nearly all of it the shared binary). All 1,000 idled on 0.8 cores, the leader on 0.26 and the
follower on 0.10; the follower held 81 MiB.

A leader that thaws may still offer its old term. So a welcome carries the epoch, and a worker leaves
a live session only for a higher one. The hello follows the welcome, and not the login, since a login
may wait for hours and the hello must say what is cached *now*. That costs one round trip.

## Login

The usual way is to sign a nonce from the coordinator. That cannot be replayed, but it can be
relayed: whoever a worker trusts as a coordinator of one service could pass on another service's
nonce, and join there in its name. Signing the TLS exporter secret closes that, and saves the round
trip. The price is that we do the TLS handshake ourselves on both sides, because tonic does not
expose the secret, and that a channel must never reconnect by itself.

The login is a header, so a stranger is refused before a message is decoded. When there are too many
strangers the oldest is closed. Refusing the newest would let 1,024 idle sockets lock the fleet out,
and a limit for each address would punish a data centre behind one NAT.

## Fetching

A bearer token for each input was the plan. A second connection that logs in like the first needs no
token: grants are kept by address, and nothing that leaks can be used by somebody else. It is a second
connection because HTTP/2 cannot reorder what is already in a socket's buffer, so an order would wait
behind keys. That was reasoned, and not measured.

The blob store hands out whole blobs, and 1,000 new workers that each fetch three of 8 MiB would ask
for 24 GiB. So transfers share a budget. A budget alone lets a few workers that stop reading hold all
of it, so a transfer keeps its share for two seconds and then queues again.

Presigning does not ask the store, so each order gets new URLs. One that names a node which is behind fails, and the
worker then asks the coordinator.

## The caches

The core decides and does no I/O, so the simulator runs the real thing. A task takes its decoded
inputs out of the cache and brings them back, which needs no lock. The rule that mattered came from
asking how a coordinator would frame a worker: state is keyed by all that it was made from (run, place,
shard and slice), never by job and chunk; and the hash is checked where an input is decoded, in code
that the judge shares, and not only where it is downloaded.

## Inputs and limits, in full

- **Failover.** The worker stays logged in at every coordinator, and follows the one that announces the highest epoch.
- **Inputs.** A short slice comes with its request. Keys come from a standby's disk, against a *voucher* that the leader signs. Other inputs come from our Garage by presigned URL, and so do keys if there are several cells. With any other S3 all come from standbys. If a source fails, or brings under 300 kB in three seconds, the worker tries the other standbys, then Garage, and then the leader. It does so too for an input that it was thought to hold already. It can fetch only the keys and slices that it was assigned. A voucher lasts ten minutes, and is void within seconds of a ban or a revocation. A URL cannot be withdrawn, and lasts two minutes.

Answers and heartbeats are never held back. Other traffic shares [a budget](gateway-budget.md) among all workers: each second, 2,000 TLS handshakes, new sessions for a tenth of `--max-workers`, 5,000 reports or reported keys, and 2 MiB. With open admission a flood of identities can therefore slow newcomers, though not keep them out. Tickets prevent floods.
