# Machine code was loaded from a folder that others could write

**Found by** a reading of [an earlier review](../reviews/rows-and-inputs.md).

**How it showed.** A compiled calculator was loaded from a folder of mode 777.

**Cause.** Only the file's owner and mode were checked, and its seal has no key. Whoever can write the folder can give that name to a file that the user has downloaded.

**Fix.** The folder must be the user's alone too, and no link is followed. Compiled code now has a private folder inside the cache. A key for the seal would itself have needed such a folder.

**Cost.** Each calculator is compiled once more.

**Test.** `no_code_is_loaded_from_a_folder_that_others_can_write` in the calculator's `cache.rs`.
