# Registrations filled every leader

**How it showed.** A file of 2.6 MB in 8,192 chunks had a cut key of 220 MiB. After six of them no coordinator of 1 GiB could lead again.

**Found by.** An independent review of 5b42e6e.

**Cause.** A cut key has a point for each key column of each chunk, only the chunks were bounded, and a leader loads every key before it leads.

**Fix.** A cut key may take 32 MiB, and a tenant's together 128 MiB. A refusal names a chunk size that fits. Loading keys on demand would have made every call of the ledger wait for the store.

**Test.** `a_cut_whose_key_would_fill_the_leader_is_refused_with_a_size_that_fits` in the API tests, and the core's `a_tenants_cut_keys_are_bounded_in_the_leaders_memory`.

**Cost.** None for real circuits: 2^25 gates take under 2 MiB. Keys that an earlier version registered are still loaded, whatever their size.
