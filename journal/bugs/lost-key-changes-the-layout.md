# A lost cut key came back with another verifying key

**How it showed.** Both copies of a circuit's cut key were lost, and the tenant registered its .r1cs file again. It got a new id and a new verifying key, so its deployed contract would have rejected every later proof.

**Found by.** Reading the registrar. The first suspicion was that a circuit from before the quintic layout would come back quintic. That case was already handled and tested. The same mistake had two other ways in.

**Cause.** The record of a circuit has its cut key's digest, but not its layout. The registrar tried only the layout that it would choose now, and the one that 80150ee would. The choice also depends on the setup's size, so a circuit that was quintic to fit a small setup came back plain once the operator had installed a larger file of the same setup. And when a file's layout was looked up under its other ids, an id whose key was lost was skipped.

**Fix.** The registrar makes the key in each layout until one has the recorded digest, whichever of the file's ids the record is under. That costs one to four key generations, and only after both copies are lost. Recording the layout would not have helped the circuits that are already stored.

**Test.** `a_lost_cut_key_comes_back_in_its_layout_whichever_would_be_chosen_now`, in `api/layouts.rs`.
