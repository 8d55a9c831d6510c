# The gateway served a damaged file in place of a slice in memory

**Found by.** An independent check of [a change to the simulator](simulated-workers-miss-held-slices.md), by reading.

**How it shows.** With embedded stores, a light upload's pack is damaged on disk while the leader still holds it. A worker that asks for a slice of over 128 KiB gets the damaged bytes, each time. The leader's check of the inputs passes, so the job does not fail, and [the leader computes that chunk](spare-hides-a-lost-slice.md).

**Cause.** The relay took the store's own file before memory. Every other read takes memory first.

**Fix.** It compares the file of a held slice with memory, and passes over it if they differ.
Our first fix passed over every such file. An independent test showed that a full temporary folder then kept sound slices from the workers.

**Cost.** With embedded stores, each transfer of a held slice reads it once more.

**Tests.** `a_slice_that_is_held_is_served_whole_though_its_file_is_damaged` and `one_whose_file_is_sound_needs_no_temporary_file`, in the gateway's `relay.rs`.
