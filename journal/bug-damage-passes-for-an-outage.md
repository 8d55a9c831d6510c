# Damage could pass for an outage

**Found by.** An independent review of [the rule for errors](bug-blob-errors-never-count-as-damage.md).

**How it showed.** With a bad block in every large blob, or with reads that took over 4 s to fail, no blob was ever called damaged. Jobs waited until their deadlines, and with both copies of a cut key nobody could lead.

**Cause.** The rule wants prompt errors, and another large blob that is served. Both conditions keep a slow or absent store from failing jobs, so neither could simply go.

**Fix.** A second, slower rule runs in the background, since a reader gives up after 15 s. It wants a prompt error from each endpoint, and proves the store sound by writing a blob and reading it back.
It believes after two minutes, where the first rule takes 20 s. Silence and the statuses of a busy store still never count: a read that never ends cannot be told from a slow one.

**Tests.** In the lab's `stores/transfers.rs`: `a_blob_is_damaged_even_if_every_large_one_is` and `but_not_if_it_is_only_slow_or_new_blobs_fail_too`. They leave out the two minutes, and keep the three rounds.

**Cost.** A store that fails its old blobs on every endpoint for two minutes, serves new ones, and then recovers, fails their jobs as `witness_lost`. The tenant retries them. An inquest reads its blob again, and at most four run at once.

**Still open: errors that take over 4 s.** The inquest at first waited minutes for each endpoint's own error, however late. An independent tester then ran a sound Garage whose cold blocks took 7 s to read.
Garage ends such a read at its own timeout, and serves a new blob at once, so sound blobs were called damaged. From outside, that store and one with slow bad sectors give the same answers for as long as the slowness lasts.
A slow store must never fail a job, so that part was undone. `or_if_each_read_of_it_is_slow_to_fail` is expected to fail.
