# Storage had no bound while a backup ran

**Found by.** An independent review of the documents against the code.

**How it showed.** While a backup's request was in the bucket, nothing was collected, and nothing that waited counted against its tenant. A killed backup leaves its request for half an hour. In that time a tenant could fill the bucket for everybody by abandoning witnesses.

**Cause.** The collector paused for all folders, although a backup reads only what its snapshot names.

**Fix.** The first sweep that finds the request answered notes the folders that there are, and only those are kept. No snapshot can name a later one. Later folders count against their tenants and are collected as usual.
A new leader keeps all that it finds, since it cannot know which of two leaders' answers the backup has read. So a backup adds at most what was stored at its start, and that again for each change of leader.

**Test.** `a_backup_keeps_what_its_records_name_and_later_witnesses_are_collected`, in `api/full_stores.rs`.
