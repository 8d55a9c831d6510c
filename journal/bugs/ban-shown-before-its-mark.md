# A ban was shown before a mark held its verdict

**How it showed.** In the simulator's seed 1081180283294, a convict dialled again and was told that it was banned. Its verdict was in the metadata store, but in no mark. The store was then put back, `restore` reported no loss, and the worker was `ready` again.

**Found by.** A run of 9,700 fresh seeds at 80150ee.

**Cause.** The feed and the list of workers waited for the mark. The refusal of a login waited only for the commit. We then read every use of the set of convicts, and found three more ways to learn of a ban early.

| what showed it | now |
|---|---|
| The refusal of a login | It waits for the mark. While the bucket takes none, the worker is told `unavailable`, and dials again. |
| The order that dismisses a connected convict, which gives the reason | It waits for the mark, as a challenge does. The convict gets no work meanwhile. |
| The count of verdicts in `/v1/overview` and the metrics | It leaves out the verdicts that no mark holds. It does not wait, since an operator needs these calls most while the bucket is down. |
| The outcome `lie` in a job's timeline, which came even before the evidence was stored | It reads `answered` until a mark holds a verdict on that worker. |

Receipts and payslips were safe already: a receipt is committed after the verdicts that it depends on, and waits for its own mark. All the calls that can show a ban are now in one file, `leader/bans.rs`.

A revoked ticket still ends its session before any mark. That is left so on purpose: the caller has no acknowledgement until the mark, and the worker keeps dialling, so nobody is told that the revocation will last.

**Test.** `nothing_shows_a_ban_until_a_mark_holds_its_verdict`, in the lab's `marks/bans.rs`. Any fix moves the seed, so the test forces the order: its bucket refuses every mark from the moment that evidence is stored.

**Cost.** A convict is dismissed one mark later.
