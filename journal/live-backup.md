# A backup with no outage

**The problem.** Records name witnesses that are deleted when their job ends, so both stores had to be saved as of one moment. That meant stopping the coordinators, for 21 s in a review's trial.
It also needed the stores' own tools, which a managed S3 does not offer.

| option | |
|---|---|
| Snapshot etcd, then copy the bucket | A job that ends in between comes back live, with no witness. Under load that is most jobs. |
| Delay all collection by some minutes | It costs space all the time, and a slow backup still loses. |
| An API call that streams a backup | Every witness would pass through the leader, and an operator's token could read them. |
| **A request in the bucket** | Chosen, and the only one built. |

`backup` copies what is never deleted, and then writes a request among the journals. The collector lists that folder every three seconds anyway. It answers with a snapshot of the records, and keeps all that was stored by then while
the request is there. One task does both, so no deletion can fall between them. The same path serves the embedded store, whose files no second process can open.

Marks are left out of a backup, so nobody can lead on a copy until `restore` has run. Each backup is whole: after a restore an archived number can name other bytes, so reusing a folder would not be safe.

**Found on the way.** A listing had 15 s in all, however long it was. By our estimate an archive would pass that within days, and `restore` lists it too. Each page now has its own limit.

## Tokens and certificates

Coordinators look at these files every second, and SIGHUP is only ignored. Kubernetes changes a mounted secret with no signal, so looking was needed anyway, and one mechanism is enough.
Keeping tokens in etcd would spare copying the file to each coordinator. But a standby checks tokens too, and a restore would bring revoked ones back.

## How long deletion waits

While a backup copies witnesses, the leader puts off deleting them, for at most half an hour in each term and an hour in all.
