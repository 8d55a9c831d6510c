# A review of generations

Somebody who wrote none of [generations](../generations.md) used them as a sequencer would, on real processes. The binaries were built just before 7c263e1d landed, from the same relay and ledger. The circuit had one gate, `--recent-batches` was 1, and most tenants started at batch 1,204,331.

## What did not hold

| find | now |
|---|---|
| [A post that a reorganization undid was mined again,](../bugs/undone-post-is-mined-again.md) with its withdrawn proof | fixed |
| [After a restore had lost a rewind,](../bugs/later-rewind-hides-a-lost-one.md) a rewind to a higher batch made the relay post withdrawn proofs | fixed |
| A follower gets one `forked` for two rewinds. If it dropped only what the present generation withdrew, as the manual said, it kept the first rewind's proofs | the manual is corrected |
| A post waits, its relay stops, the tenant rewinds, and the relay starts again. It does not outbid the post, which was mined ten seconds later. It then said so, and posted nothing | [fixed](../bugs/restarted-relay-leaves-a-withdrawn-post.md) |
| `rewind --generation 4294967295` is taken, and the tenant can never start or rewind again | fixed |
| `restore` prints "1204335 batches are archived" for a tenant that has four | fixed |
| A witness that is arriving during a rewind gets `unavailable`, which blames other uploads. Its next try gets `forked` | the message names the rewind |
| `proof --generation G` does not say that the proof is withdrawn | fixed |

## What held

| trial | size | what was checked |
|---|---|---|
| Random submissions, skips, rewinds and kills against a model, with `span` running: on etcd and Garage, under `--only`, and with two cells | 216 rewinds. Some were followed at once by a kill, or by the loss of etcd | The spans cover exactly the standing batches. 277 withdrawn proofs are read unchanged. A repeated rewind changes nothing, and a late submission is refused |
| Three rival senders, two readers and seven backups, racing with rewinds | 68 rewinds, 807 submissions, 1,004 pages | No number has two statements in a generation or a `history`. No withdrawn proof is served once the rewind is answered |
| Bodies and uploads that are half sent, and late skips, cancels and retries | 7 and 9 | None makes or changes a job. An upload for a batch that stands goes on |
| Restores: no etcd and an older backup; no bucket and a backup from before the rewind, or before the start; an old etcd and a newer backup | 4 | The generation stays. Spans, backups and a further rewind work |
| A relay on anvil, for batches and for spans | 9 steps each | It may begin before the start, be stopped over a rewind, or be restarted before one. It outbids a waiting post, and waits for the chain to drop a withdrawn proof |
| Pay for a live run that is withdrawn, also with a kill and with the loss of etcd | 3 runs | One receipt each. A liar in a withdrawn run is convicted. An unchanged batch takes no work |
| An unchanged batch with a false witness | both modes of spans | It spoils no span, and convicts nobody |
| TypeScript with two replicas, and Python's and the event stream's followers | | Each gets `forked` where the manual says |
| 507f417b's stores, commands, `span` and Python client | | The same proofs and `history`, until the first rewind |

Not tried: a registry, a market, a standby's takeover, and stated inputs.

## The tests that the change altered

These were read, not run.

| test | verdict |
|---|---|
| `core/spans/{world,orders}.rs` | As strict. The two old searches have the same events and laws, and the world now also asserts that no archived record changes |
| `clients/faults.rs`, where the stand-in answers `/v1/generation` outside its script | As strict for the calls that it counted. No fault is made in that new call |
| `python_sends_the_numbers…`, with `generation=0`, and two answers that gained `number` | As strict |
| `api/{access,document}.rs` | Stricter, by four operations |
