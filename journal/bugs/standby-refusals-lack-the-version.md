# A standby's own refusals lacked the version header

**How it showed.** A call with `Shardproof-Forward` and a bad token, or one that the standby could not pass on, was refused without `Shardproof-Version`.
A client takes such an answer for one from a service of before versions.

**Found by.** An independent check of the promises on 5b42e6e.

**Cause.** The layer that forwards was outside the layer that names the version.

**Fix.** The two are swapped.

**Test.** `a_standby_names_the_version_when_it_refuses_to_forward`, in the API tests.
