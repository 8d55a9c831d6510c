# Judges hand each other bundles

A restore with `--accept-loss` can lose a verdict and its evidence. A judge who was away meanwhile had no bundle to replay, so it objected for good, and the liar kept its stake ([the review](reviews/market.md#6-a-restore-leaves-a-veto-for-good)).
The review missed a second form: if only one or two judges had seen the bundle, there was never a quorum, and no objection to warn anybody.

The bundle survives in the folder of each judge who voted. The question was how to get it from there, given that it holds part of a tenant's witness.

| option | why not, or why |
|---|---|
| A judge believes a quorum's votes | It gives up the promise that one honest judge protects an honest worker. |
| A judge sends the bundle back to the service | It would also renew the ban. But the leader would replay gigabytes from outside, a judge's token could write, and the verdict would name a batch whose number is in use again. It does nothing while the service is down. |
| Judges listen, and call each other | Each needs an open port, and the others' addresses. The contract has neither. |
| The market keeps bundles in the clear | Its token may not read evidence today, and it should not learn witnesses. |
| Each voter leaves sealed copies with the market | The contract has only the judges' addresses. Nobody can seal to a judge who has never signed anything. |
| **The market carries sealed pieces on request** | Chosen. It needs no option, port or stored format, and no change to the contract. |

Judges repeat their votes while an objection stands, so the market knows who holds what, even after a restart. A judge who has lacked a bundle for six periods asks a holder for it.
Each plea signs a fresh key, and the holder seals one piece to it, if a judge of its own panel signed. The market keeps one piece for each judge, so at most 8 MB. Its routes take a judge's signed pass, so a liar cannot displace a plea or a piece.
The copy is replayed like one from the service. So the market can only withhold, which it could before by not accusing.

An independent review noted that a hostile judge can hold up another's asking for days, by sending junk slowly. That judge could shield the liar with one objection anyway, so we added no limit.

Both sides poll every 100 ms while pieces flow, which allows about 5 MB/s. That is ample for a window of days, so nothing streams.

If no judge saw the verdict before it was lost, the evidence is gone, as is everything else that `--accept-loss` gives up.

The test is `a_liar_is_slashed_though_a_restore_loses_a_verdict_that_one_judge_saw`. An older one, `a_liar_is_slashed_though_votes_bundles_and_blocks_are_lost`, waits for an objection that this change would end by itself. It now stops the market for that step, so the bundle must still come from the service.
