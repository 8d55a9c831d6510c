# No search for a new statement

## The problem

A statement is proved once, so each submission searched the archive for it, at the opening and again at the end. Each search was two GETs and two LISTs, and archiving read both copies once more. Nearly every statement is new. A wrong "absent" would hide a repeat from spans, so only "maybe" may be wrong.

## The options

| option | result |
|---|---|
| A stored filter. | It must agree with the archive through crashes, backups and restores, and changes the format. Not built. |
| List all statements as a term begins. | A year at one batch a second is 63,000 listings for one tenant, at each takeover. Not built. |
| **Each search lists one more page, into a Bloom filter.** | Chosen. The filter answers for the part that is listed, so a new leader never does much more than it did before. |

The filter has 16 MiB for a cell, whatever the archive's size. As it fills, more new statements are searched for: by calculation, one in a hundred at ten million.

## Why it is exact

- A term notes each record before it writes it, and lists both copies' folders.
- A late write of a deposed leader is of a batch that the metadata store still has, so the ledger knows its statement until this term archives it.
- A restore ends the term, and the next has an empty filter.

A record that somebody copies into the bucket by hand, after both copies were lost, is unseen until the next term. The embedded store has no filter, since its searches are quicker than a listing. A job's record is still read before it is written, since it cannot be replaced.

## What it gains

GETs fell from 10.4 to 11.1 a job to 6.5 to 7.0, [in runs of half a minute](one-pack.md#what-it-gains), in which each tenant's first search still asks the bucket. One of the four is the proof's. The searches' LISTs were never counted, and are gone too.

## The proof

The first reader of a proof gets it from the memory of the leader that verified it, which has 16 MiB for that. Later readers get the stored one, so its damage is still noticed and mended.

**A wrong guess:** that only a restore notes blobs as given up, so that a term need list those notes once, and not for each proof. A backup that accepts a loss writes them too, while the leader runs. That LIST is back.
