# Seeds with several cells end late

**The problem.** [Four seeds](../promise-runs.md#the-simulator) did not end within the simulator's 300 s. With a longer limit, one had also reported convicts with no verdict.

We logged each cell's workers and moves twice a second. No seed was stuck. The limit is unchanged, but a late seed now runs on, so that its record is checked before it fails.

| seed | its only working machine | with the first three fixes below | at 47780846 |
|---|---|---|---|
| 811527766, `--cells 4` | is `just-late` | ends at 234 s | passes |
| 51642670, `--stacked --cells 3` | is `just-late` | ends at 292 s | **252 s late** |
| 393889738, the same | is `just-late` | 94 s late | **109 s late** |
| 408672872, the same | is honest, beside six colluders with endless keys who choose who is asked | 53 s late | **53 s late** |

Every other promise holds in all four. The last column also has other changes to the shares and to the placing of keys. We did not trace why the second seed is later there.
Of 3,400 fresh seeds in seven modes, 700 of them with those changes, one was late: 1000077000176 with `--cells 3`, for the same lone worker. None broke another promise.

## Fixed

- **A busy cell lent its only working machine to an idle one,** to even out the strangers. An idle cell proves no stranger, and kept that one for over a minute. It now gets none from a cell with jobs, and no worker at all from a starved one.
- **A cell that had waited long sent a newcomer on untried.** It had stalled, and its one worker owed nothing, which passed for being stuck. That now counts only 10 s after the worker came.
- **A worker's turn began again whenever it was late,** since an unresponsive worker counted as absent. One cell so kept it through four jobs while two others waited.
- **A leader that no worker could reach stayed for ever,** if the other cell's few workers were all invited at every look. That cell then seemed to have none to spare. A test on real processes found this one.
- **The simulator forgot archived verdicts.** It told other cells' convicts by the verdicts in the metadata store, which leave it 512 at a time. Each such convict was then "faulty with no verdict" in every other cell.
  At 7e568a24, with a longer limit, seed 408672872 has 559 verdicts, of which 47 are left there. Judged by the feeds, that same run keeps every promise. The service was right.

We had hoped that these would shorten the tail, and they did not. Of 300 seeds from 71000000 with `--stacked --cells 3`, ten took over 150 s before them, and ten afterwards.

## Still open

**Cells take turns at a lone worker.** `just-late` holds each answer a fifth longer than the last, up to 10 s, until a request is cancelled. With no second worker, none ever is. It holds any number of answers at once, so in one cell all jobs share each wait.
With three cells, each pays its own 10 s a barrier. In seed 393889738 the worker hardly ever lacked work.

| option | |
|---|---|
| A worker serves several cells at once | It is the only full cure. No scheduler's books would then be true. Not built. |
| Withdraw a very late request, and ask the same worker again | This rogue would retreat, but an honest slow worker would lose its work. Not built. |
| The leader answers very late requests | It would hide every bug that loses a request. Not built. |

**The bound on attempts does not fit into 300 s three times over.** In seed 408672872 a job takes 16 attempts of 4 to 20 s, as [the bound](../../docs/scheduling.md#the-bound-on-lies) allows. Three jobs have a foreign witness, which shows only in the last attempt, and their batches then start again.
