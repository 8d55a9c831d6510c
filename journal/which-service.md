# How a service knows itself

**The problem.** Two wrong answers were open, each with a test that was expected to fail.

- A coordinator that kept `--found` lost its disk and both stores, and [founded the service again](bugs/founded-again-at-a-new-address.md). At new addresses no late observer stopped it.
- On a machine that remembered nothing, [another service's backup](bugs/new-machine-takes-any-backup.md) was served.

Both had been patched several times. We guessed identity from the bucket's address, the host's name, the leader's URL, whether a tenant had stored anything, and the time at which a key was adopted. All that served one wish: that two services may share their keys. Nobody needs that, and it made a lost service look like a sibling.

**The rule now.** The files of `configure` are for one service. Its *name* is a secret from those files: the receipt key. If that key is in `--dir`, the name is the certificate's key, since a key in `--dir` is lost with the disk, and a backup brings its own.

- A token ends with cell 0's deployment and the time of its founding, under a MAC by the name. Any cell of a service with that name and a later founding stops when it is shown one.
- The records have hashes of both keys. After a restore on a machine that never served that deployment, no coordinator with other keys leads. That needs no observer. `restore` refuses at once if it has the keys, as it does with the variables of any file in `deploy/`. `restore --deployment ID` is the operator's word that the keys have changed.

## Options

| option | what it comes to |
|---|---|
| `configure` draws the deployment's id, and `found` and `restore` require it | Every first start and recovery in the manual would be refused. |
| Derive the deployment's id from a key, so that a second founding is a rollback | This was the plan. But `found` is given only the stores. Existing services have random ids, so they would lose what protection they had. The id is also the receipts' `history` and the followers' sign of a fork, so a market would take the second receipt 0 for the first. And the new service's clients would stop the real one. |
| Put an id in the tenants file | It outlasts every rotation. But existing and hand-written files have none, and a copy that is meant to share tokens would share it. |
| The certificate's authority | A public authority signs for many services. |
| The receipt key alone | It misses both bugs for a single coordinator that made its own key, which is where one disk holds everything. |
| Always require both keys of a backup | Tools that renew certificates also change their keys, so a sound recovery would often be refused. |
| **Keep the random id, and let the keys say which ids are one service's** | Chosen. It needs no new file or option, and covers existing services. |

## Details that mattered

- **Which of the two stops.** A token used to have the time of its mark, so a service that was only cut off soon handed out tokens that stopped nobody. It now has the time of the founding. Clocks matter only if they are wrong by the age of the first service. Tokens of format 9 are read by the same rule, since their time is no earlier.
- **Rotation.** Stores that serve take any new key, and record it. Only a restore on a new machine compares. A token signed before a change of the name cannot stop a second founding, but observers get a new one within a second.
- **Cells.** A cell's secret depends on its random id, so before this only an observer of cell 0 counted, and it stopped only cell 0. All cells now sign with the name. The gateway shows a worker's token to every cell, and a client's goes to its tenant's cell.
- **A refused coordinator must not remember the wrong backup.** It follows the bucket's marks, so its `--seen-marks` would have vouched for a second try. It now notes no mark of such stores.
- **A restore that is run again must not vouch.** `--accept-loss` used to, and the right backup usually needs that option too. Hence `--deployment`.
- **A rehearsal** may have any keys. It leaves the recorded ones alone, so they are compared if it goes live.

**Deleted.** The address and the URL in tokens, the host's name, the reading of the roll each second in each cell, the test for an unused service, and the time of adoption. A token has 176 digits in place of 208. `restore` still reads the latest receipt's signer, since a backup of format 8 names no other key.

**Cost.** Of two existing services with one name, an observer of the older now stops the younger. An operator who has lost the keys too must name the deployment once.

**What is left.** A second founding serves until an observer returns, or for good if it has new keys. A backup of format 9 names no certificate, so it passes if it brings its own receipt key. One of format 8 or before passes too if it has no receipt. In those the fact was never recorded.

**Tests.** The store's `tests/sealed/founding.rs`, and `api/both_stores/services.rs` and `observers.rs` on real processes.
