# A leader's disk that gave wrong bytes once went unnoticed

**Found by.** A reading of the manual, which admitted it.

**How it showed.** A preloaded library changed one coefficient in the leader's mapping of a .r1cs file. The circuit got the keys of another, and a false sum was published. A witness that was changed while it was sliced, and then changed back, failed a true job.

**Cause.** A spooled file was hashed when it arrived, and again after it was used. The use itself was a third read, which nothing checked.

**Fix.** The leader keeps a fingerprint of each 128 bytes as they arrive, as [the client does](plain-upload-rewritten.md#changed-and-changed-back). Each value of a witness, and each number of an R1CS, comes from a private copy of its block that was compared with that.
After a mismatch the client sends the file again. The fingerprints are in a second file, so they take no memory, and a wrong read of one only fails a sound file.

A few reads can only cause a refusal, such as that of the file's kind, or of a block that has its own digest. So the leader now believes that a circuit's file is bad only when it has found so twice.

**Not chosen.** Reading the R1CS into memory would refuse large circuits that fit today. Converting it twice would not help, since both would read the same wrong page of the file cache.

**Cost.** A spooled file takes a 32nd more disk, and a second descriptor. The leader hashes each block when it arrives, and again at each use, which we have not timed. A bad circuit is read twice. A changed block passes once in 2^32.

**Tests.** `nor_does_one_that_the_disk_gives_wrongly_to_the_conversion_alone` and the next, in `damaged_spools.rs`.
