# Adding a second setup gave a live circuit another id and key

**How it showed.** A PST setup was replaced by powers of tau, and the tenant registered its circuit again. Later a new PST setup was added as the second `--srs`. Registering the same file then gave a third id, with a key that the tenant's contract does not have.

**Found by.** An independent review of the operator's commands.

**Cause.** A retired id's successor was always the one under the retired scheme, if the service had a setup for that now.

**Fix.** A successor that the tenant has already comes first, under either scheme.

**Test.** `adding_a_setup_of_the_retired_scheme_changes_no_id` in `api/setups.rs`.
