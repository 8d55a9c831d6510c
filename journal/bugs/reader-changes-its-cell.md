# A tenant that had only read changed its cell

**Found by.** An independent test of a cluster under load.

**How it showed.** A tenant followed `/v1/events` before it had registered a circuit. The operator added a second cell, and the tenant was placed there. Its stream stayed in cell 0, and sent keep-alives but no event.

**Cause.** With one cell no home was recorded, and only a tenant with other records counted as cell 0's.

**Fix.** A tenant's first call records its home, with one cell too. Ending the stream would have cured the silence, but the tenant had been told its cell, and that is promised for good.

**Cost.** One record for each tenant, and one call to the core for each tenant in each term.

**Test.** `a_tenant_that_has_only_read_stays_in_cell_0_when_another_is_added`.
