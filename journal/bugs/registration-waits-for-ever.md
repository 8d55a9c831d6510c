# A registration could wait for room without end

**Found by.** A test that hung, once registrations had begun to wait for the room that live jobs hold.

**Cause.** Later batches can take all the room that earlier ones leave, and kept witnesses leave none while `span` is down.

**Fix.** It waits for `--upload-expiry`, like any other file that is part way in. Then it ends with the quota's message, and with `not_found`, since sending it again may succeed. Each client sends a bounded number of times, and then passes that message on.

**Not built.** Keeping the room for it would refuse the batches of a running rollup for the sake of a new circuit.

**Cost.** None.

**Test.** `a_registration_waits_for_room_no_longer_than_an_upload_lasts`.
