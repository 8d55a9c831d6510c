# Bans and revocations depended on another cell

**Found by.** Independent tests of suspected losses, and of a cluster under load and faults.

| how it showed | cause | fix |
|---|---|---|
| A coordinator restarted while cell 1's etcd was down. Cell 1's convict then proved a batch in cell 0. | A cell held the others' bans only in memory. | Each cell records them, under `banned/`. |
| Cell 1's leader lost its link to cell 0's etcd. A minute later it still paid a convict and a revoked worker, and its new tenants got no service. | The last notices stood for ever, and nothing was logged. | Each coordinator notes the cells that it cannot read, and a leader makes way for a standby that reads more. |
| While cell 0 had no leader, no cell applied a revocation. | The call went to that leader alone. | Any cell's leader records it, and the others adopt it from that cell's register. |
| After both stores were restored from a backup, a revoked worker proved a batch. | Revocations were only in the stores. | Each coordinator keeps them beside its seen marks, and gives them to each of its terms. A lone cell posts them for its standbys. |

**The same mistake elsewhere.** `/v1/capacity`, `/v1/drains` and `/v1/evidence` also went to cell 0 unless they named a cell. They now go to the first cell whose leader is posting. And cell 0 gave new tenants to a cell that had been away for any time. It now passes over one that has been silent for 10 s.

**What a test of these fixes found.** A cell posted only its own convicts, so a third cell never learnt the bans of one that was away. It now posts all that it knows. And revocations from before the upgrade never reached the disk of a lone coordinator. Each term now copies those of its stores.

**Not done.** A cell could admit no worker while it cannot read another's bans. Then one cell's outage would stop them all, and a worker that is already there may be the convict. So a verdict that no other cell has read before its store went away bans nobody elsewhere until that store is back. Its worker's answers are checked there like anybody's. `a_cell_learns_a_ban_from_its_own_outage_though_the_other_is_then_away` is expected to fail.

No fix closes that and keeps cells apart. Cut cell 1's stores and leader off from cell 0, and take two histories: cell 1 then convicts a worker, or it does not. Cell 0 reads the same bytes in both, so it treats that worker alike in both, and any worker may be the one.
So cell 0 admits the convict, or admits nobody, or cell 1 convicts nobody until cell 0 has heard. The last two let one cell's outage stop another. A further copy of the bans, on disks or in the bucket, would pass the test above and leave that cut as it is.

Bans are not kept on the coordinators' disks. After a restore they would mark workers as faulty with no verdict or evidence to show.

**Cost.** One small record for each convict in each other cell, which is never archived. One synced file on each coordinator for each revocation.

**A standby's copy.** At first only a leader's copy counted. A standby now posts the revocations that cell 0's register lacks, and a restored leader reads that notice each second. Until then such a worker can join. `a_standby_hands_its_copy_of_a_revocation_to_a_restored_leader` shows it.

**Still open.** If both stores and every coordinator's disk are lost, the service has no copy left, and is just as if the ticket had never been revoked. Its stores, its disks and the ticket are the same bytes in both cases, so no code can refuse that worker and admit the others. Only refusing all earlier tickets would be safe, and that shuts out the honest fleet. An operator who wants that gives the market a new key. `shardproof market` revokes again as soon as it sees such a worker.

**Tests.** `cells/outages.rs` in the operator's tests.
