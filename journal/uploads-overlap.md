# A tenant's uploads overlap

## The problem

Uploads took turns, because [on a narrow link](narrow-links.md) batches that share it all end late. But a light upload fills no link, and spends much of its turn on round trips. The busiest tenant sends a batch a second, so its batches queued: 1% of all waited over 2 s for their acknowledgement, where the median was 1 s.

## The options

| option | result |
|---|---|
| No turns. | Five batches on a narrow link came out together after 31 s. |
| The first 8 MiB of each go freely. | The first of four batches of 15 MB would wait for 39 MB. Not built. |
| Three go together, until an earlier one shows that it is heavy or slow. | In the test of a narrow link, on a busy machine, the third and fourth batches once ended out of order. Later ones can fill their sockets before the first has shown its weight. |
| **That, but only if the tenant's last upload was light.** | Chosen. A tenant of heavy uploads has strict turns, as before. |

An upload is heavy once it has sent 256 KiB more than two bytes a gate, and slow after two seconds. Nothing promised depends on turns: the ledger orders publication.

## What it gains

99% were acknowledged within 1.11 to 1.41 s, where they took 2.02 to 4.56, [together with the single pack](one-pack.md#what-it-gains). The median hardly moved, so we take that for this change's gain.

**Taped tenants sleep where real ones slice,** so overlap is free there. A tenant whose cores are full gains nothing, and its first batch can end up to 1.3 s later: it has a third of the machine for two seconds. We did not time real tenants.

## The rule

Up to three of a tenant's uploads go together, in batch order. One goes alone once it has taken two seconds, or if it or the last one has sent over two bytes a gate, as whole files do. Later ones are then `held`, though each still takes a step every 20 s. An upload that is silent for a second holds up no other, and one below 250 KB/s does so only part of the time.
