# What no store can tell

Four admitted losses have one cause: after the loss, everything that a coordinator can read is just as it would be without the loss.

| case | the sound case that looks the same |
|---|---|
| Both stores and every observer's disk are put back. | A power cut at the moment of that copy. |
| The only observer returns after the leader's three seconds. | That observer has died for good. |
| etcd is lost, the bucket is an old copy, and `restore` runs where no later mark was seen. | etcd was lost at the moment of that copy. |
| A coordinator that kept `--found` loses its disk and both stores. | Its first start. |

A program acts only on its inputs. So if it serves unattended in the right column, it does so in the left. Each fix must add an input, or give up the right column.

| option | what it comes to |
|---|---|
| An anchor outside both stores | One more observer. `--seen-marks` on another disk is that already, and the first case is the one in which it is put back too. |
| Wait for every known coordinator | One dead machine then keeps a restarted cluster down. A majority does not help, since the one that remembers may be the third. |
| Refuse marks that are older than the clock | A long power cut looks the same, and a quick rollback passes. |
| Have the operator vouch after each cold start | It closes the first two cases, but no cluster would come back from a power cut by itself, which we promise. |
| Announce a fork after each restore with no observer | It closes the third, but [each plain loss of etcd on a new machine would stop all followers](bugs/restore-reports-a-false-fork.md). |
| Remove `--found` | It closes the fourth, but breaks the first start that the manual has long shown. No deploy file uses the flag. |
| Let a late witness of an earlier deployment stop a new one | [Any worker of one service could then stop another](bugs/newcomer-founds-over-lost-stores.md) that shares its key. |

We took none of them. The first and the last case have tests that are expected to fail.
