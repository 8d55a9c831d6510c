# An imitated internet, and comparing commits

**The problem.** On separate machines a full-size job took 1.4 times as long under 7abaf52 as under b28f2c6, and the benchmark showed nothing.
It ran on loopback, with equal workers, where a far worker or a slow store costs nothing.

## Delays and link speeds without root

| option | why not, or why |
|---|---|
| Network namespaces and `tc netem` | Real TCP, with slow start and loss. It needs `iproute2`, a kernel module, and user namespaces, which many systems forbid. Not built. |
| Delays inside the transport | Production code would carry the hooks, and other commits could not be measured. Not built. |
| **Proxies**, which the fault tests already had | Chosen. Each process has a sending and a receiving lane that all its connections share. |

The blob store was the hard path. Workers reach it by signed URLs, and the signature covers the host and port, so a worker cannot be given its own port.
But every HTTP client here honours `HTTP_PROXY`. So the URLs name the tenants' link, and each other process gets a proxy of its own, which reads
the port from the first request line. Bytes are paced as they are read, before the delay: paced after it, a sender could put 64 MiB into the proxy and believe them sent.

A median clean job under 7abaf52, with etcd and Garage. The imitation had 24 one-thread workers and 4.1 million gates; the real machines had 32 of two threads and 8.2 million.

| seconds | imitated | real |
|---|---:|---:|
| the upload (29 and 57 MB) | 1.0 | 3.3 |
| `helper`: half of the answers, and all | 0.23, 0.43 | 0.21, 0.56 |
| the first `rounds` | 0.09, 0.21 | 0.09, 0.25 |
| `table` | 0.03, 0.19 | 0.03, 0.20 |
| `open` | 0.28, 0.62 | 0.22, 0.59 |
| between two light barriers | 0.01 to 0.03 | 0.01 to 0.11 |

Barriers agree. Whatever waits for the store does not: the real stores had two cores each, which the upload filled.

**A wrong guess:** that the loss of 1.4 would show at a size that fits one machine. At 2^22 gates, medians were 3.5 s for b28f2c6 and 4.0 s for 7abaf52 on the embedded stores,
and 4.0 and 4.1 s on etcd and Garage. On 32 real machines they were 6.6 and 7.0 s, and 7.0 and 7.2 s. What did show is the cause that both share: every light barrier waits
0.2 s for the far workers, though half of its answers are in after 0.03 s. So did the cost of colluders, 28 s against 39 s. [The records](results.md) have the rest.

## Running another commit

The client library slices witnesses and decodes keys, and those formats change, so this build's client cannot talk to an old service. Running each commit's own
benchmark fails too: b28f2c6 has neither circom workloads nor the network. What has not changed is the command line and the JSON. So with `--binaries` the tenant runs that commit's
commands, and the benchmark reads the leader over plain HTTP, asking only for the fields that it uses. It costs 0.1 to 0.2 s a job, for every side alike.

## The new attacks

Each was run against the service of 7abaf52, on 24 workers over the imitated internet, where T was 3.8 to 4.7 s.

| scenario | what it did | what it took to make it hurt |
|---|---|---|
| `claims` | The leader stopped answering its API, for over a minute. | Four identities on each of eight machines. With one each, jobs took 1.1 T. |
| `hog` | 14 s, and then a job that passed its deadline of 60 s. | Downloads must outlive the identity that opened them. When they ended with it, jobs took 1.4 T. |
| `crowd` | All three jobs passed their deadline. | |
| `ring` | 19 s, and the ring of six gave 41% of the answers. | The ring must hold its pongs for 18 s before the first job. |
| `mute` | Up to 15.5 s, against 6.1 s for the crash alone. | |
| `burst` | The first proof came after 67 s, with the last. | |
| `anchor` | **Nothing on this fleet:** 1.2 T, and 1.5 T with eight anchors. | Six equal workers 40 ms away. There it held one job in eight past a deadline of 30 s, at T = 3.3 s. Probably an anchor among 24 gets too few light requests. |

## The model

| | round trip | link, each way |
|---|---|---|
| half of the workers | 20 ms | 500 Mbit/s |
| 30% | 80 ms | 100 Mbit/s |
| 20% | 180 ms | 500 Mbit/s |
| the tenants together | 20 ms | 1 Gbit/s |
| each coordinator and store | 0.25 ms | 1 Gbit/s |

At each distance, half of the workers run at full speed, 35% at 0.6 and 15% at 0.3. Delays vary by up to a tenth, and a new connection costs one more round trip. Packet loss, TCP's slow start and traffic within a store are not modelled, and all processes share one machine's cores and disk.
