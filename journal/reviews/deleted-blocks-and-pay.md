# Garage's deletions, rebuilt books and the relay's errors

A tester who wrote none of it tried b7e06f56 on real processes, on one busy machine.

## Finds

| what | state |
|---|---|
| [The pay of a cell that was added after the backup comes out of later pay](../bugs/lost-history-is-another-services.md#still-open), if the market loses its books too. 97384387 has it too. | Open, with a test. |
| `prove` counts a failed input over all files, so "input 3 (b.json)" can be that file's second. | Left. `--json` has the same number. |
| A passing revert of a read is also logged as "check --rollup". | Left. The relay goes on. |

## Garage

**No block was lost.** A node deletes only what it has no reference to, and an acknowledged PUT leaves the block and its reference together on two nodes. S3's CopyObject would add references without blocks, but the service never calls it.

- **Under load,** two clusters ran for ten minutes: one of the new build, and one that began with two nodes of the earlier patch. Each took about 6,100 PUTs and 4,800 deletions. Two fifths of the PUTs repeated bytes that had been deleted 58 to 76 s before, when their blocks fall due.
  A node was dead for 150 s and returned with an old disk. The next was dead for 100 s and returned empty, the third was frozen for 100 s, and one got no requests for 90 s. Just after each of the last two, another lost its disk.
  Every two seconds, each block of each live object was on two disks, or on one while a disk was being replaced. At the end each node, alone, served all 700 or 749 objects, and had at most eight blocks too many.
- **A PUT that one node missed.** 180 objects were deleted, and put again through the other two, of which one then died. The first node deleted its copies, where the earlier build kept them. The remaining one then lost its disk, and the dead one returned. All 180 could be read. So the change gives up a third copy that was there by luck, and no promised one.
- **The service** proved 260 batches while one node was away for 150 s, and then another, which returned empty. With the third stopped, every proof verified, and a backup was whole.
- **By reading:** a flush that is dropped loses no bytes, since the cipher first writes what it has sealed. Merkle batches that remove a row go row by row.

## Pay

Two cells lost their only receipts in a restore, and the market its books. After more runs, another loss of the books and a second restore, the worker had the pay of exactly its five runs. With 97384387 it had that of two.

## The relay

Relays for a rollup and a registry each posted 30 batches to anvil through a proxy, in three ways, and all six ended with 0. The proxy failed 12% of the calls in nine ways, or answered 35% of reads and estimates with a revert, or 15% of reads with no bytes.
The last two began after the relay's check of its options, which takes such an answer for a wrong contract. A contract of the other kind is named with its option. anvil took every signature of the relays and the market.

## The replaced check of a destroyed verdict

It is accepted. A verdict is only in its own cell's feed, so another cell's read never showed anything. On a new record with two cells and four kinds of disaster (seed 375604), every promise held. `doctor` caught all seven forgeries of P41, P42 and P44, and raised no alarm at the two harmless ones.
It is looser in one corner: the leader's log is read without its cell. So a liar's logged verdict in another cell now excuses a run if only the run's own feed went unread before the disaster. The market reads each about four times a second.

## Commands

`doctor` names format 10. A backup into a used folder names it, and leaves it unchanged. `prove` gives the same proof from one `--witness` with two files, from a file of options and from inputs, and refuses to overwrite a witness. The setups that `keygen` advised did give the slots.

Not run: Hardhat, power cuts, a Garage of more than three nodes, and pay on etcd and S3.
