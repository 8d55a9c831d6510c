# `restore` passed over the slices that a trial needed

**Found by.** A comparison of what the collector keeps with what `backup` and `restore` copy.

**How it showed.** In a unit test, the slices of a doubted reply were gone, and the restore's check listed no loss. That reply's signer could then not be tried.

**Cause.** The live core, the collector's reading of a mark, and the copier each had a list of which records name which uploads. The copier's took a doubt's slices for dispensable. Where two records named one upload, it took the last one's need, not the greater.

**Fix.** `needs.rs`, in the crate `state`, is the one list. It names each upload's contents with their need, and the cuts that a trial may read. The live core adds open uploads, and lets a run's witness go as soon as it has finished with it. What is never deleted has only the copier's list.

**Cost.** A restore that lacks such slices needs `--accept-loss`.

**Tests.** `a_slice_that_only_a_doubted_reply_names_is_copied_and_so_is_its_spare`.
