# Which releases of etcd do we test?

Only 3.4 was tested, and it is past its end of life. `etcd-member restore` ran `etcdctl snapshot restore`, which 3.6 no longer has.

| source, in January 2027 | its latest etcd | outcome |
|---|---|---|
| Debian 12 | 3.4 | Kept, as the start of the upgrade. |
| Debian 13 | 3.5 | **Chosen.** apt checks its signature, and unpacking it takes seconds. |
| Debian testing and unstable | 3.5.30 | Nothing gained. Experimental has none. |
| conda-forge, as far as our mirror has it | 3.4.16 | Older than Debian's. |
| The makers' binaries, or a build of their source | 3.6.18, and 3.7 | Our test machines reach neither those downloads nor Go's modules. |

The suite runs on 3.5 (b26299e). One test upgrades three members from 3.4 in turn. The restore and the upgrade from 5b42e6e also run on 3.4. `restore` uses `etcdutl` on every release but 3.4.

## 3.6 has only been read

We compared `etcd-member` with the source of 3.6.18. **It has never been run on it.**

| the script relies on | in 3.6 |
|---|---|
| `--pre-vote`, `--snapshot-count`, `--heartbeat-interval`, `--logger`, `--log-level`, `--auth-token`, and `etcdutl`'s `--initial-cluster-token` | They are still there. |
| The columns of `member list`, and `RaftTerm` among the fields of `get` | They are the same. |
| An unknown kind of token stops etcd after Raft has started | The order is the same. |
| "Is leader" is the fifth column of `endpoint status` | **It is the ninth.** A member that restarted would have found no follower to make leader, and would have waited for an election. |

The script now takes the member whose line has no `true`, which holds in all three releases. We did not check 3.6's log files, in which the script looks for members' names.
