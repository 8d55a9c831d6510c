# A client moved to another service in silence

**Found by.** An independent trial of the service as a rollup team would use it.

**How it showed.** `SHARDPROOF_URL` had two services with the same tokens. When the first was down, the commands and the TypeScript client went to the second. The batch was acknowledged there, and waited for batch 0 for good.

**Cause.** A client took every URL for a coordinator of one service, and no answer said otherwise. It showed its mark, but a service ignores one that it cannot check.

**Fix.** A leader's answers have the header `Shardproof-Service`. A client keeps the first that it gets, and sends it with each call. Any other service refuses the call as `wrong_service`, before it does anything. The client does not try again, since only its user can mend the list. The Rust client's probes name the service too, so it never takes another's leader for a successor.

| what could name the service | why not, or why |
|---|---|
| The first digits of the mark | They differ between cells, and change at a restore. |
| The receipt key, or the certificate | Both may be replaced while clients run. |
| An id in the tenants file | Two services get the same tokens by a copy of that very file. |
| Each cell's deployment | An operator's calls go to any cell, and the client does not know which. |
| **The deployment of cell 0** | It is random, every existing service has one, and restores keep it. Cell 0 posts it in its register, which a coordinator must read anyway before it opens another cell. |

A rehearsal has production's deployment and tokens, and a batch that is acknowledged there is lost too. So its id is the nonce of its restore, until `restore --replace`.

The service must check, and not only the client: by the time of the answer, the batch is acknowledged. A standby refuses a call that names a service at once. Otherwise it could be elected between the check and the handler.

**The commands** are a new process each time, so they keep the id in `--cache`, in a file for the URL that answered and the token. Without the token in the name, each new `shardproof up` on port 7400 would be refused. With only a file for the whole list, adding a URL would forget the service. [Without one](rehearsal-takes-a-list-of-urls.md), a rehearsal spoils production's list.

**Cost.** After a fresh start with the same tokens, clients must be restarted, and the commands' file removed. The error names it. Until cell 0's leader is upgraded, the other cells name no service.

**What is left.** A client that has had no answer yet takes whichever service answers first. It has nothing to compare.

**Tests.** `api/both_stores/services.rs` on real processes, with one cell and two, and `check_services` in `clients/faults.rs` for all three clients.
