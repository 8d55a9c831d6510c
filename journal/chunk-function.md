# The shape of the chunk function

[docs/chunks.md](../docs/chunks.md) says what it is. This says why. Figures are from
`cargo bench -p shardproof-prover` at ef5df00, on a busy machine.

## A query carries all its challenges

The alternative is a session, in which a worker is sent one new challenge a step. But then a reply
means nothing without the steps before it, to a judge or to a worker that takes over. A whole query is
at most 2 KB. What a chunk keeps between queries is a cache, keyed by the challenges that made it, and
the tests ask in random order with challenges that are often 0, 1 or −1.

## Grids leave `eq` out

The summand has degree 5, so `k` rounds at once would be `6^k` values. `eq` is a known factor, and
without it the degree is 4 and `h` is linear:

| rounds | `6^k` | `5^k + 2^k` |
|---|---|---|
| 2 | 36 | 29 |
| 3 | 216 | 133 |
| 4 | 1,296 | 641 |

The work falls in the same proportion. The usual further trick, to leave out one value and recover it
from the running claim, divides by a challenge. A total function would need a second path for zero, which
only an attacker would ever take, so it is not used.

A chunk of 2^17 then takes 9 barriers and 30,665 bytes of replies (widths 1, 2, 3, 3, 3 and a table of
32 rows), where single rounds take 21 barriers. Width 3 costs `125/8` evaluations a row against 5 for all
single rounds together, which is why the widths start at 1.

## A shard is stored as it is used

The slicer decodes every shard inside a job's latency. Selectors are numbered by whole gates, are kept in
Montgomery form so that reading one is a comparison with `p`, and each variable has one multiplicity
instead of each cell. Decoding takes 7 ns a row for `rollup` (24 bytes a row) and 36 for `random`
(194 bytes), against 96 bytes a row for the addresses alone as field elements. Variable-length integers
would be smaller, as in the circuit file, but a basis is 64 bytes a row regardless.

## The setup stores every level

Only the top level is needed in principle: each lower one is its pairwise sums. But a 2^16-gate circuit
on a 2^27 setup would then read and add 8 GiB. All levels take twice the disk, and a circuit reads its
own size. Level `n − t` also gives the chunks' units for free, those of padding chunks included, which
the coordinator's last quotients need although no worker ever holds them.

## One refusal for each request

A worker decodes its inputs when they arrive and a judge all at once, so with two things wrong they could
name different ones, and the honest worker would be convicted. Hence a specified order, and a basis that
fails to decode is passed on as absent instead of being refused on the spot.

## A wrong guess

We meant to check only the wires against the true witness in localization, since the sum-check ties `h`
to them. A chunk of at most 32 rows has no rounds of its own, and so no sum-check: a worker that used
`h = 0` throughout would pass. Its table is the whole chunk, so it is now compared in full.
