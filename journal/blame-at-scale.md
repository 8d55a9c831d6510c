# Blame with a thousand chunks, and the coordinator's memory

The aim: blame at 2^25 gates in 3 s on eight cores, within 2 GiB. All figures are single runs on a 32-core
machine whose load average was between 25 and 150, so trust CPU time and bytes more than wall time.

## What was wrong

- Each chunk's opening took 9 ms of pairings: 9 CPU-seconds for 1,024 chunks, whatever their size.
- Chunks were examined in order, so a liar's replay could start last.
- A follower had no shards on its disk. `rollup` at 2^25 has 805 MB of them, and blame reads them all.
- 24 chunks were examined at once, whatever their size, and each liar's evidence kept a chunk's inputs in
  memory until the end. The coordinator peaked at 4,181 MiB under a flood of 1,352 liars, and at 2,392 MiB at 2^25.

## What was done

**Openings are checked in groups.** All chunks open at one point, so a weighted sum of claims is a claim. A group
that fails is split eight ways. One liar among 1,024 costs 26 pairing checks, and if all lie it costs a seventh more than
before, where halving would cost double (counted, not timed). The weights are 128 bits of a hash of all the claims. A secret of the
run would do as well, but the hash needs nothing to be stored or kept from workers, and the simulator stays deterministic.

**Suspects go first.** The checks that need no inputs run on all chunks. Then the replays start, and the
other chunks' wires are checked beside them.

**Chunks under examination share 640 MiB**, each charged by the size of its inputs and what is done with it. A liar's evidence
is kept without its inputs, which are read again when it is filed.

**Every coordinator copies a new circuit's shards to its disk.** Only the leader can read the metadata, so registration leaves a mark in the
blob store. At 2^25 on Garage, all three coordinators had every shard within 11 s of registration, in both runs.

## What came of it

`rollup`, 2^25 in 1,024 chunks, three coordinators on etcd and Garage, all pinned to eight cores that other work shared:

| workers | chunks lied in | blame | coordinators' CPU in it | coordinator's peak |
|---|---|---|---|---|
| 16 | not counted (290 false replies) | 5.9 s | not measured | 574 MiB |
| 64, no hedging | 46 | 5.6 s | 23 s | 583 MiB |

**That misses the 3 s.** A profile of blame at 2^22 (128 chunks of 2^15, 18 false openings, 5.3 CPU-seconds) says why:
about two thirds was replay, and a fifth pairings. Scaled up, 2^25 costs about 6 CPU-seconds of checks and a quarter of a second for each chunk lied in.
A liar who holds 4 chunks of 1,024, as among 256 workers, would then cost about 1 s on eight free cores. That is an estimate.

Under `scripts/figures flood` the peak is now 791 MiB, with 923 convictions. Limiting glibc's heaps
([witness-path](witness-path.md)) came in between, so part of both falls is due to that.

## A wrong guess, and what is left

We expected a liar to hold a few chunks. One who holds an eighth of them or more, scattered, makes most groups of eight fail, and grouping
gains nothing: with 1,024 tiny chunks on 4 workers, blame took 1.7 s against 1.2 s before. With chunks of a real size, replaying one
costs more than finding it. Not built:

- Grouping chunks by who signed them, and preparing the G2 points once. Both cut only the pairings.
- Not replaying commitments that a true opening has confirmed. It would spare most of the replay of a false round, and none of a false commitment's.
- A coordinator that starts with an empty disk and must blame at once still reads every shard from the store. That was not timed.
- Registration, uploads, relaying and blame are each bounded, but have no budget in common. Registering `random` in chunks of 2^17
  and serving it peaked at 946 MiB at 2^20; `random` at 2^25 was not run.
- Each conviction stores a chunk's inputs as evidence, about 10 MB for `random` at 2^15. With open admission a flood takes disk at that rate.
