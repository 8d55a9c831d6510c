# The first tenant to register a file chose its keys for everybody

**How it showed.** A tenant registered another's public file under another scheme, in chunks of eight rows. The other then got that verifying key and that cut. Asking with `?check=true` also showed who only knew an id that somebody had registered it.

**Found by.** An independent review of 5b42e6e.

**Cause.** An id stood for one cut key in the whole service.

**Fix.** Each tenant's ids are its own: its record names its cut key, and the leader holds keys by their digests. Tenants share keys only where each would have made the same. No record changes, and a tenant that had a file only under a later id is given that id again.
Deriving a further id for the second tenant was considered. Its id would still have depended on the first, and two could have raced for the plain one.

**Test.** `a_tenants_keys_do_not_depend_on_who_registered_the_file_first`, and `a_tenant_that_came_second_to_a_file_keeps_the_ids_that_an_earlier_build_gave_it`, in the API tests.

**Cost.** A second tenant's R1CS is converted before its keys are found to exist.
