# A damaged page of verdicts left no leader

**How it showed.** A new leader read every archived page of verdicts before it served, and gave up its term at the first error. [Errors that take over 4 s never count as damage](damage-passes-for-an-outage.md). So one such page kept every coordinator from leading.

**Options.**

| option | why not, or why |
|---|---|
| Take the page for lost after a time | A slow store would then lift 512 bans. |
| Lead, and let no worker in until the page is read | Proofs are served, but no job advances. |
| Let in only workers with verified work | A fleet with churn dies out. |
| Keep each convict's address in the metadata store | It grows without bound, which is [why verdicts are archived](verdicts-never-archived.md). |
| **Keep a Bloom filter of the convicts there** | Chosen. It is 8 KiB for any number of verdicts, and it errs only by making an honest worker wait. |

**Fix.** The leader waits three seconds for the pages, begins without the rest, and goes on reading those. Meanwhile it lets in every worker that the filter rules out. The others are told `unavailable`, as are readers of that part of the feed and of the list of workers. The metrics still answer.
By the usual formula, the filter keeps out 1% of honest workers at 5,000 verdicts, and 20% at 20,000.

Such a leader does not know the page's convicts, and could pay one. So a full page is archived only once the runs that began before it filled have their receipts. A run that waits for a damaged key [is the exception](unmended-key-holds-up-pay.md).

Format 7 has no filter, and a restore that moves the count of pages drops it. The first leader that reads all pages writes it. Until then an unread page keeps every worker waiting, though proofs are served.

[The filter has since given way to a list of each page's convicts](given-up-page-ends-bans.md), which keeps no honest worker out. [A restore writes the lists that are missing](catching-up-checks-nothing.md).

**Tests.** `marks/verdict_pages.rs` in the lab.
