# The campaign's liars could die out

**How it showed.** In one campaign of twelve minutes, neither liar got a request after the first two. It had 4 verdicts in 3,866 jobs, and passed.

**Found by.** An independent review of 5b42e6e.

**Cause.** A liar that lies once and falls silent is not convicted if its lie came too late to count. It stayed silent, and its seat was refilled only when its process exited.

**Fix.** That seat is refilled after its turn. A round of 100 s or more that has no verdict now fails the campaign.

**Test.** `scripts/plant-bugs` has `idle-liars`.
