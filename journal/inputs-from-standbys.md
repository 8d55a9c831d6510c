# Inputs from the standbys, on an ordinary S3

**The problem.** Only our Garage [limits how often a URL is used](bugs/url-serves-without-end.md). On any other S3 workers got no URLs, so every key crossed the leader's link, beside the orders and slices of running jobs.
A cold fleet wants up to 8.5 GiB of keys for one circuit of 2^25 gates. By arithmetic that is 73 s of one gigabit link, 37 s of two, and 24 s of Garage's three.

| option | why not |
|---|---|
| Presigned URLs on any store | A few workers could take all of its bandwidth. |
| A standby asks the leader about each download | That adds a round trip, and work for the leader. |
| The leader takes an equal share | It would give three links in place of two, but cold workers would still slow running jobs. It was built for a comparison that gave no figures. |

**Chosen.** Where Garage would give a URL, the leader puts a *voucher* in the order. That is a MAC over the worker, the blob, its digest, a nonce and an expiry, under a key derived from the receipt key.
Each coordinator honours a voucher twice. It serves a key from its disk cache, which reads the bucket on a miss, and never caches a slice. A slice that is still in the leader's memory comes from the leader, as it does with Garage.

- The worker picks the standby by a hash of the input's digest. So the standbys' caches add up, and each further coordinator adds a link.
- A standby that fails, or sends under 300 kB in three seconds, is replaced by the leader for that input. It then rests for 2 to 128 s, until a handshake with it succeeds. A leader that has just been replaced rests too.
- A voucher travels in the URL's field. An earlier worker cannot use it and asks the leader, so the protocol's version stays.

**Not shown: a gain in time.** The tests show that a worker gets all its inputs without the leader. A comparison on a quiet machine ran into its own time limit before any job ended.
On an overloaded machine, `bench --workers 16 --coordinators 3 --gates 2^21` gave these times for the first job, which are mostly noise:

| 80150ee, `--seaweedfs` | vouchers, `--seaweedfs` | Garage |
|---|---|---|
| 51.9, 24.9 and 11.8 s | 19.0 and 31.4 s | 37.2 and 13.9 s |

**Tests.** The lab's `gateway/standbys.rs`, one of them on SeaweedFS.

## Key generation still slows running jobs

On three cores shared with four workers, a job of 2^14 gates took 0.31 to 0.36 s alone, and 0.67 to 0.75 s while a circuit of 2^22 gates was registered. Those are the medians of three runs of 80150ee, in which registering took 43 to 48 s.

0572c29 gave the key generator's threads a niceness of 10. The jobs then took 0.68 and 0.62 s, registering took 72 and 61 s, and a third run did not end in time. One job in each run took 10 s, which a smaller run elsewhere did not repeat.
Those runs had busier neighbours on their disk than 80150ee's had, so they do not show harm either. With no clear gain the change was removed.
