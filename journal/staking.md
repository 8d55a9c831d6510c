# Stakes, slashing and pay

**Problem.** Evidence convicts a liar offline, but a person had to check each bundle, and issue tickets and pay by hand. A ban costs a liar only a free key. No chain can replay a chunk, so a contract needs some other way to know that an answer was false.

## Who decides

Only the last option was built. The others' figures are estimates, or come from a prototype that is not in the repository.

| option | why not, or why |
|---|---|
| A SNARK of the replay | One commitment to a chunk of 2^17 rows takes about 3.8 billion rows to prove. |
| Check a worker's answers against each other on chain | About 3M gas. A flawless run on an old slice passes, and an honest worker that was given a false basis fails. |
| The accuser proves the true answer | Trustless, at 0.65M to 1.1M gas. It needs new requests, some 3,000 lines, and does not cover custom gates. |
| **Judges replay, and any one can veto** | Catches all that a replay does, for 170,000 gas, and costs nothing while nobody lies. It trusts one judge in five. |

A vote is the judge's signature of the true answer, under the tag of any reply. So the contract needs only `ecrecover`, no message changed, and a false vote is a lie like any other.

## The contract

| choice | instead of | why |
|---|---|---|
| Two lists of workers, read at one block | Following logs | A reader has no cursor to lose or to roll back, and hosted nodes limit ranges of logs. It raises `stake` from 52,000 gas to 97,000, and `accuse` from 66,000 to 119,000. Only a quorum can lengthen the list that a judge must read in order to object. |
| Taking back the last objection starts the window again | Keeping the first deadline | In the prototype a colluder could object as a decoy, take that back after the window, and slash at once. `judge` also objects whatever others do. Each defence is enough by itself, and each has a test. |
| A second accusation is refused | Taking it, and changing nothing | Less to reason about. A later real lie needs none, since the judges then take their objections back. |
| `post` names the total, and must leave it funded | A pool of any size | The market sends the total less what the contract has had. So a post that is repeated or undone needs no memory, and a slashed half is spent first. |
| Leaves are all that a worker has ever earned | A root for each period | An owner collects any number of periods in one call, and no old root pays twice. |

## The judge

Its veto must work while the coordinator and the other judges are hostile. Reading the service in the judge's own process would let an endless feed or bundle exhaust its memory, which silences the veto. So `verdicts`, `evidence fetch` and `evidence verify` run as children, with 8 GiB and half an hour each.
That also gives two kernels, of which a process has only one, and any new kind of evidence that `evidence verify` learns.

A judge objects at once, even while its own replay is running, and takes that back afterwards. Waiting would save 62,000 gas, and would add a timer to the one path that must not fail.

A market's token can revoke any ticket, so with it one judge could have stopped the fleet. Judges have tokens of their own, which read only verdicts and evidence.

## The market

- **Tickets are not recorded.** Each ends a fixed time after the last block that the market has read, so one revocation covers all that were given, and a market that has lost its node stops admitting by itself. After a restart or a restore, a worker that is connected but not admitted is revoked again.
- **Votes are not stored.** Judges send them until the contract shows the accusation.
- **The books are one redb file:** the runs that were counted, a place in each feed, and each worker's sum. Counting every receipt again at each start would need no file, but a restore loses receipts that were paid, and a new price would change the past.

With 1,000 stakes, read in three pages each second, the market held 38 MB, and gave 1,000 tickets in 1.1 s to 50 callers at once. That was one run on a busy machine.

## What failed

- `stake status` believed the market about what was posted. Just after a reorganization it showed pay that `collect` could not get. The test of reorganizations found that. Both commands now ask the contract whether the path leads to one of its roots.
- [A review](reviews/market.md) found that the market funded only the sum of its leaves, which rebuilt books can make too small, and that one objection a block could be outrun by a flood of accusations. The total now counts what each worker has had, if that is more, and one call objects to 500.
- The first test of a restore left the coordinator's disk in place. `restore` then went on from that disk and lost nothing, so the test waited for pay that nobody had earned. It now removes the disk, and asserts that the receipt is gone.

## Left out

- One price serves all circuits, since a receipt does not name its circuit.
- Claims are paid by hand.
- Paths come from the market. Posting 256 leaves as calldata would cost about 500,000 gas a post, and the market is trusted for pay anyway.
