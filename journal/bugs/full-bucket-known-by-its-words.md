# A full MinIO stopped every job for good

**Found by.** An independent test of recovery.

**How it showed.** Witnesses filled a bucket that refuses writes with `507 XMinioStorageFull`. The [reserve](full-bucket-stays-full.md) was never freed, so no job could end.

**Cause.** A full store was known by three phrases. Adding 507 would not do: the same MinIO says `400 IncompleteBody` to a large write.

**Fix.** When one of the service's own writes fails for any reason, it writes as many bytes under another name. If that fails too, and the bucket still lists its reserve, the bucket counts as full.
That trial runs beside the caller, one at a time, so no failure is reported later than before. The three phrases only save the trial.

**Cost.** A store with other words stands still for up to 30 s, since each of the two writes is retried. An outage of writes alone also frees the reserve. Tenants then wait up to 3 s longer, and for two writes of 16 MiB.

**Tests.** In the store's `room.rs`: `a_full_bucket_is_known_by_what_it_refuses_whatever_it_says`. `a_bucket_that_refuses_one_name_is_not_full` guards against false alarms.
