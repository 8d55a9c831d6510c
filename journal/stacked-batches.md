# Stacked witnesses through the service

[The proof system](stacked-witnesses.md) stacks up to 4,096 witnesses. The service assumed at most 64, one chunk for each shard, and that every column of a chunk is bound by its opening.

## What it gains

`bench --kind payments --gates 7000000 --scheme powers --workers 3 --jobs 2`, in turn, three times each, on a machine at a load of over 100. So only CPU time is given. Every proof verified.

| | workers' CPU, µs a constraint | coordinator's | a worker's peak, MiB |
|---|---|---|---|
| 80150ee, one witness | 4.12, 4.51, 4.45 | 0.10 to 0.13 | 625 to 746 |
| this version, one witness (one run) | 0.97 | 0.06 | 177 |
| 16 stacked witnesses | 0.43, 0.46, 0.45 | 0.05 to 0.06 | 70 to 72 |

Stacking by itself takes 0.46 of the CPU, and with the new rows and kernels 0.10.

## Decisions

| question | choice | why not otherwise |
|---|---|---|
| A circuit's id | A hash of the file's hash and N | The slots depend on the setup's size, so an id that followed them would change when an operator gives a larger file. A recut takes its slots from the first cut, and a lost cut key is searched for from the most slots down. |
| `register --witnesses` was a hint for the layout | The command returns the tenant's old circuit if it has one | Its contract may be deployed. |
| Two bytes for a witness's number | Records use varints, so they keep their bytes. A slice's header takes the top byte of its chunk, which was always zero | A new header would have broken clients that slice by themselves. |
| Slicing thousands | In waves that fit the slicer's memory. The leader slices together all plain files that have arrived | One by one, each waited at least 40 ms for its pack, so 4,096 would have taken minutes. They now take 2.3 s, against 2.6 s when the client slices and 5.4 s from Python (1,000 gates each, one run). |
| Keys for the scheduler | One list for each number of lanes, of which a smaller batch has the start | One for each size of batch would have forgotten who holds what. |

## Blame

- The last attempt of a stacked run keeps only replayed answers, since false selectors pass the cheap checks outside the first group.
- With lanes, a convict's opening takes its chunk's helper with it. An opening that goes for another reason, such as a conviction in another run, does not. That can cost one attempt, which convicts another key, and the bound on attempts still holds.
- Drawn lies found a third rule. A false value of a key's column, in a later group, went unnamed when another liar had spoiled the attempt. The first try only marked such chunks as not vouched for, which left the liar to a sample. Testing every chunk would cost the leader about a tenth of the job.
  So the audit sorts each range's tables by what they say of the key, and replays one of each set that nothing true agrees with.

## What went wrong

- After a flaw, the slicer looked for an earlier one while the stopped stream still held its threads, and could wait for ever. It now drops the stream first.
- Seed 4 of the stacked simulator did not end in 300 s. Once its liars were convicted, it had only sitters and one staircase, whose delay grows 2.8 times with each chunk. With three chunks that is a slow worker, and with fifteen it is none.
  The stage was at fault, so its last worker now stays on the third stair. The limit and the seeds are unchanged.
