# Damage could pass for an outage

**Found by.** An independent review of [the rule for errors](blob-errors-never-count-as-damage.md).

**How it showed.** With a bad block in every large blob, or with reads that took over 4 s to fail, no blob was ever called damaged. Jobs waited until their deadlines, and with both copies of a cut key nobody could lead.

**Cause.** The rule wants prompt errors, and another large blob that is served. Both conditions keep a slow or absent store from failing jobs, so neither could simply go.

**Fix.** A second, slower rule runs in the background, since a reader gives up after 15 s. It wants a prompt error from each endpoint, and proves the store sound by writing a blob and reading it back.
It believes after two minutes, where the first rule takes 20 s. Silence and the statuses of a busy store still never count: a read that never ends cannot be told from a slow one.

**Tests.** In the lab's `stores/transfers.rs`: `a_blob_is_damaged_even_if_every_large_one_is` and `but_not_if_it_is_only_slow_or_new_blobs_fail_too`. They leave out the two minutes, and keep the three rounds.

**Cost.** A store that fails its old blobs on every endpoint for two minutes, serves new ones, and then recovers, fails their jobs as `witness_lost`. The tenant retries them. An inquest reads its blob again, and at most four run at once.

[Errors no longer count as damage at all](errors-pass-for-a-loss.md), so the inquest is gone, and so is the next case. `a_blob_is_unreadable_only_if_its_errors_last_and_only_while_they_do` and `a_blob_is_unreadable_even_if_each_read_of_it_is_slow_to_fail` have taken the place of its tests.

**Errors that take over 4 s.** The inquest at first waited minutes for each endpoint's own error, however late. An independent tester then ran a sound Garage whose cold blocks took 7 s to read.
Garage ends such a read at its own timeout, and serves a new blob at once, so sound blobs were called damaged. From outside, that store and one with slow bad sectors give the same answers for as long as the slowness lasts.
A slow store must never fail a job, so that part was undone. Its test was then expected to fail.
No rule can do better. Take any time after which it calls the blob damaged: a sound store that is slow for just that long has given the same answers, and its job has then failed.

**A cut key no longer stops the election.** A new leader read every cut key before it served, and gave up its term at the first error. So one such key kept everybody from leading, and it need not be called damaged to end that.
The leader now waits ten seconds for the keys, begins without the rest, and goes on reading those. Their live jobs wait, and go on from their journals when the key comes, or fail if it turns out to be lost. Other tenants notice nothing.
Meanwhile the tenant's calls about that circuit, and its list of circuits, are `unavailable`, and none of its records is archived. Nor can it add a circuit, since only the key says how much of its quota is taken: an independent review found that missing. That circuit's witnesses count meanwhile only by what this term stores. Registering the circuit again writes both copies anew. With another `--chunk-size` that is `unavailable` too, and the message says to leave the size out.
The test is `a_cut_key_that_is_slow_to_fail_holds_up_only_its_own_jobs_and_fails_none`, in `api/full_stores.rs`.
[Nor does a page of verdicts](slow-page-of-verdicts.md).

Some of these tests were replaced in f0cbb35c, since which nothing is given up for a blob that only gives errors.
