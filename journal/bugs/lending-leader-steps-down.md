# A leader that had lent its workers stepped down

**Found by** an independent check of clients' records.

**How it showed.** One worker had left cell 1, and the other was lent. At the next batch the healthy leader stepped down within 0.2 s, and the proof took 15 s instead of one.

**Cause.** The eight seconds of silence were counted from when the first worker had left.

**Fix.** They now start no earlier than the first waiting job, or the last loan.

**Cost.** A leader that was cut off while idle makes way eight seconds after its next job, and not at once.

That rule and its test [have since gone](silent-fleet-causes-elections.md). A leader now makes way only for a standby that hears more workers.
