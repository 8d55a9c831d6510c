# A damaged first copy of a cut key freed a liar

**Found by.** An independent review, by reading.

**How it showed.** A run had failed, and its audit was to name the liar. The first copy of the circuit's cut key was damaged and the second was sound. The audit gave up, the receipt replaced the journal, and nobody was convicted.

**Cause.** The audit read only the first copy, which a leader mends only when it is elected. It also took the loss of a cut key for final, where it waits for a shard or a basis.

**Fix.** It reads either copy, which mends the first. If both are lost and a proof has failed, the receipt waits for the key, as it does for a shard.

**Test.** `or_once_either_copy_of_its_cut_key_is_sound`, in the coordinator's `wiring.rs`.
