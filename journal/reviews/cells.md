# An independent review of cells

The reviewer wrote none of the code. It read cells.md, market.md, recovery.md and promises.md, and tried to break what they promise. Lending by demand was not built yet.

## Findings

Each was reproduced on real processes, and each is fixed. The tests are in `crates/service/cli/tests/operator/cells/`, but for the second.

| severity | what happened | the fix | test |
|---|---|---|---|
| high | **A restore dropped an intact cell, and did not say so.** The backup was older than cells 1 and 2. Cell 1 was lost with cell 0, and cell 2 had its own stores. The search for cells stopped at the first gap, so the service came back with one. Cell 2's proofs and receipts were out of reach, and its tenant would have used its batch numbers again in cell 0. | `restore` and the leader of cell 0 look at all 64 places. A lost cell before an intact one keeps its number. | `an_intact_cell_outlasts_the_loss_of_all_before_it` |
| high | **The first step of a rolling upgrade stopped all pay,** with one cell. The market's commands are upgraded first. `receipts` and `verdicts` then called `/v1/cells`, and 80150ee answered `no such route`. | A service without that route has one feed. | the API's `upgrade.rs` |
| medium | **A store that no cell used could stop cell 0.** Once restored, it searched for cells in every later term, and admitted no worker until then. A table in `--cell-stores` for the next cell, whose S3 was down, was enough. | It searches once for each restore. | `a_restored_service_looks_for_other_cells_before_it_serves_a_feed_and_only_once` |
| medium | **A partition between coordinators stopped all pay.** The market's client sent each cell's reads through the leader of cell 0, though it reached the other leaders itself. | The Rust client, and so the commands, call the leader of the cell that a call names. | `a_market_reads_every_cell_while_coordinators_cannot_reach_each_other` |
| medium | **A convict was not banned elsewhere while cell 0's etcd was down.** A new leader posted nothing until it had read cell 0. | It posts at once, with its predecessor's word on cell 0's history. | `a_new_leaders_convict_is_banned_elsewhere_while_cell_0_is_out_of_reach` |
| low | After a restore, and until the search had ended, a read that named no cell got cell 0's feed as if it were the whole. | The read waits for the search. | as for the third |

The first test of the partition passed, and hid the bug. Its tenants were idle, so the leader that could not be reached made way, and one coordinator led both cells. A leader that its tenants still call stays. The Python and TypeScript clients try each coordinator in turn, so they needed no change.

The first fix of the third finding still failed its test. It noted the search in a notice, and a single coordinator kept notices only in memory. That one is now a file. Losing it only repeats the search.

## What held

- **The simulator** kept every promise on 300 new seeds, before the fixes: 100 each of `--cells 2 --first 770000`, `--cells 5 --first 880000` and `--cells 4 --first 1000000990000`. They had 1,238 moves of a worker, 1,486 verdicts and 15 restores. It runs no client, and never restores from a backup, where most of the findings are.
- **A cell that no backup has** can be given up, and then serves and is backed up again. That has a test now.
- **By reading only:** a cell added during a backup, two homes for one tenant, a gap at the start of a cell in `tally --paid`, claims across cells, the ban of a worker that has moved, its deletion of the witnesses that it leaves, and old tokens against a cell that is founded anew.

## The pages, followed by a newcomer

Three members each of etcd and Garage, two coordinators, two cells and two workers were started from stores.md and operations.md, with TLS and tickets. Three restores then worked as recovery.md says: of all of etcd, of one cell's records with the coordinators running, and of both stores from a backup. The tutorial worked from its third command on; its two installs were not run.

The pages are mended where they failed:

- A Garage that is being founded refuses the right key for a few seconds.
- The tutorial's next batches need a new folder.
- The tenants of a cell that is given up stay in it, if cell 0 still lists it. The page said that they move.
- A rehearsal must not be given production's `--cell-stores`.

## What is left

- Calls that gather from all cells still pass through the leader of cell 0, and fail as `unavailable` in a partition: `evidence fetch`, and the list of workers and the overview with no cell. With `?cell=N` at that cell's leader, each is answered.
- Nothing here ran under load, or with a worker that is modified to join several cells.

Two more things were left, and are mended since. With one cell, each coordinator read a notice from etcd five times a second. It now does so every three seconds.
And a worker's claim for a run of a cell that was given up never stood, since the new stores signed their `closed` note as another deployment. Notes now name the id under which cell 0 lists the cell, which stays.
