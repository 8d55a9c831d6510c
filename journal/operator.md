# The operator's and the market's view

Figures are from one 32-core machine that other work kept at a load of 90 to 180.

## What counts as a straggler in the timeline

The first version drew every request that a hedge had replaced in amber, and every hedge in green. On
a job of 32 chunks and 14 workers, one of them told to wait 2 s, it named **8 stragglers**, and a good
part of the picture was amber or green. The leader had sent 53 hedges, and most only moved a queued
request to a worker that was free.

Two changes left **the one** on the same data:

- A bar begins when its worker answered the request before, and not when it was sent. Queued requests
  no longer pile up, and a bar's length is the worker's silence.
- Amber needs a silence of twice the barrier's median answer, and 4% of the job. Other hedges that won
  keep a thin underline, so nothing is hidden.

The core has its own notion of late, which decides hedges and receipts. The page does not use it: it is
meant to fire early, and an operator wants to know what cost time.

## A thousand workers

With 1,000 real worker processes, a job of 512 chunks touched 551 of them, so a lane is under a pixel
high. The lanes that have trouble go on top at full height, with their names, and the rest form a texture
that still shows each barrier's tail. That timeline was 1.2 MB of JSON, served in 7 to 17 ms; the fleet
was 236 KB in 2 to 3 ms; `/metrics` was 3 KB in 1 to 2 ms.

So the page polls the public API, and there is no second interface to secure or keep true. It backs off
when answers are slow, does not fetch a finished timeline again, and stops in a hidden tab. Pushing
changes was not built.

## Following the leader

A redirect or a proxy on the followers would be simpler than calls across origins, but both die with the
coordinator that served the page, which is when an operator is looking. So the page calls any coordinator
itself. That is safe with any origin allowed, because there are no cookies. The list of coordinators is
taken from the address only together with a token, or a link could send a stored token to a stranger.

## Metrics without a library

The counts live in the core, which the simulator also runs, and so cannot touch a global registry. What is
left is to print a snapshot, which takes ten lines. `promtool check metrics` reads the real page in the
tests, and every name in the alert rules must be on it.

`increase()` was not used for verdicts: the count moves to another coordinator's series with the
leadership, and a conviction before that one's first scrape would be missed. The rule compares the highest
count now with the lowest of the last half hour, and has a test for this case.

## A liar was paid if its job ended during blame

A receipt forfeits the lines of those convicted when it is drawn up. Cancel a job just after its proof has
failed, and the receipt came before the verdict: the liar's lines were `used`. The simulator, given a check
for this, **did not find it in 6,000 seeds**. A test that cancels at that moment on real processes failed on
its first run, and the fault campaign met it independently. Since fe3d86d the receipt waits for the verdict.

## What the dashboard calls a straggler

A request is amber if a hedge replaced it after it had been silent for twice the usual answer time, and for 4% of the job.
