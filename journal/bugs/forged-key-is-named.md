# A key with a trapdoor was called Hermez's

**How it showed.** `verify`, `contract` and the API named the ceremony for a key whose `τ^b·H` was planted. And a service whose true setup was smaller than the circuit went on taking batches for such a key.

**Found by.** An independent review.

**Cause.** A key was named by its `τ·H`, which anybody can copy. A small file was compared with a key only as far as it reached.

**Fix.** A name is given only by whoever has checked the points. `verify` and `contract` have just the key. A table of the ceremony's `τ^b·H` would not help them, since the key's commitments
may be made with planted points too. So they name no setup, and print the key's digest, as `keygen` does. A coordinator checks a ceremony's whole file as it starts, and names a key only if
its points are those of that file. A file that is smaller than a circuit vouches for none of its keys.

An independent tester then got the name in two more ways: with a file that calls itself insecure, and so is not checked, and with a true file that had gone bad where the key was planted.
Neither is named now. While the file cannot be read a key is not retired, and its batches get `unavailable`, unless that coordinator has compared it before. The combining key was not compared at all, so a point
planted there failed every job for good. It now retires the key too.

**Test.** `a_key_with_a_planted_point_is_not_named_after_a_ceremony` and the two tests before it, in `crates/service/cli/tests/api/setups.rs`.

**Cost.** The JSON of `verify` and `contract` has `key` in place of `setup` and `ceremony`. A coordinator with a known ceremony's file does two MSMs of its size at each start, and
describes no circuit of that setup until they end. A service must keep a setup as large as its largest circuit.
