# The same `register` gave another verifying key

**Found by.** An independent test that played a rollup team.

**How it showed.** After `--layout least-gas`, `register --witnesses 8` gave that circuit's key of one slot. Under PST, `register --witnesses 32` and `keygen` chose different layouts.

**Cause.** `register`, `keygen` and the service each had their own idea of the scheme and the setup's size. And `register` took any matching circuit of one slot for one that 80150ee had made from the same command. It did not see retired ids.

**Fix.** All three ask `key_conversion`. `register` reads the setups and the tenant's ids from `GET /v1/key-making`. A new record says which circuits were first registered in format 9, and those are never taken for older ones.

**Also tried.** The first fix made two new bugs, which an independent test found. It took retired circuits for older ones too. And it kept the former choice of layout if *any* command had registered that file, so a repeated command could change its key. Now only an id from an earlier format keeps it.

**Cost.** One call, and one small record for each circuit. A new registration under PST may get another layout than before, which is `keygen`'s.

**Tests.** The two in `layouts/same_key.rs`.

## A circuit from before format 9

A circuit that dd873cc registered with `--layout least-gas` passes for one that 80150ee made of `--witnesses N`, until it is retired. Its record, cut key and shards have the same bytes in both versions.

Knowing the version would not help either, since dd873cc made the same guess, and stored nothing when it did. So take two tenants of dd873cc with that circuit, of whom one also ran `register --witnesses 8` and deployed the key.
Their stores are equal. The same command must give one the deployed key, and the other `keygen`'s.

We ran that on dd873cc. Its `register --witnesses 8` changed no blob of a backup, and the records grew no more than by a restart alone. We then upgraded the service, and built two other rules into `register`.

| the earlier key is kept | a tenant who never ran the command | one who deployed its key, and has sent single witnesses | one who has sent several at once |
|---|---|---|---|
| always | **not `keygen`'s key** | kept | kept |
| never | a new key | **another key** | **another key** |
| if that circuit has had a batch of several witnesses | a new key | **another key** | kept |

With another key, the deployed contract refuses every later proof. So at first the key was kept, with a warning. But that is still a wrong key for the first tenant, and no rule can be right for all three.

**Fix.** `register` refuses, registers nothing, and prints the options that give each key. A script that registers at every start stops once, and no key changes by a guess. The refusal costs one more conversion of the file, to name the new layout.

**Tests.** `after_one_from_before_format_9_it_refuses_and_names_the_options_for_each_key` runs both offers, and holds each key against `keygen`'s. `a_file_that_an_earlier_build_registered_keeps_its_verifying_key` follows the offer after a real upgrade from 80150ee.
