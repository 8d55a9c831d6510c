# Property tests

**The problem.** Blame compares answers byte for byte, and requests are named by their digests, so a second encoding of
a value is a fault of the protocol. Each decoder had its own hand-written loop of mutations, or none, and the fuzz
targets need a nightly compiler and ran only by hand. Their seeds had stopped compiling, and nobody had noticed.

**What was built.** `crates/base/laws` states three laws once: round trip, no panic on damaged bytes, and one encoding.
A codec's test gives its two functions and its values, in a few lines. Each run draws new cases, so a failure is a
new fault, and it prints the smallest case. Fixed seeds would try the same 256 values for ever.

| laws | codecs |
|---|---|
| all three | scalars and points (on each kernel), keys, proofs, public inputs, block files, circuit files, witnesses, shards, cut keys, queries, answers, requests, evidence |
| round trip and no panic | slices, blocks of gates, the messages of a session, names as text |
| no panic | R1CS and bases; circuits, setups and ceremonies with their checksums put right |

The second row has several encodings by design: a small value in a slice may be written in full, and selectors may be
numbered in any order. Slices and circuits are named by their bytes, so that gives another name and never another answer.

**Can they fail?** They found no fault in the code as it was, in 5,000 cases each. So ten were put into the decoders, such
as a missing bounds check, trailing bytes ignored, and `<` for `<=` at the modulus, and the tests were run five times.

| faults | caught |
|---|---|
| eight of the ten | 5 of 5 |
| a key's one-bit flag accepts 2 | 0 of 5 |
| an R1CS may name a wire that it lacks | 0 of 5 |

**A wrong guess.** Random damage aimed at the first 128 bytes was expected to be enough for headers. But the flag needs
one byte to take one value while all else stays whole. Now one case in forty steps every byte of the header by -1, 1,
2 and 128, and that fault was caught in 20 runs of 20. The R1CS fault breaks none of the three laws. A test by example covers it.

**Kernels that the processor lacks.** Their tests passed without running. The tests now ask each kernel for the type that it
computes with, and compare with `/proc/cpuinfo`. If the processor lacks the instructions they print `SKIPPED`, past the
harness's capture; if it has them and the kernel does not run, they fail, as they do under Valgrind, which hides AVX-512.
Emulating the instructions would run the code everywhere, but would test the emulation's idea of them. It was not tried.
