# A Garage whose disks were full could not delete the reserve

**Found by.** An independent review of the operator's commands.

**How it showed.** Witnesses filled the disks of all three nodes. The leader's DELETE of its reserve got "No space left", so no mark was written and 49 acknowledged jobs stood still for good. A node that was restarted then never opened its S3 port.

**Cause.** A deletion writes rows, and blocks had taken the room that Garage's tables needed. Our tests had filled only a bucket's quota. At a start, the script made a new copy of the layout, and tried for ever.

**Fix.** `garage-node` keeps 32 MiB allocated beyond the end of the tables' file. It copies the layout only if that has changed. A spare file that the script deletes would not do, since the next block could take its room.

**Test.** `a_nodes_tables_have_room_that_blocks_cannot_take` in the lab's `stores/operations.rs`. It checks the room, since filling a disk needs a mount. With three small disks, the review's own case now deletes the reserve, and a restarted node serves. One that lacks a block still keeps its S3 port shut until it has room to fetch it.

**Cost.** Garage frees the reserve's blocks only after ten minutes, and the jobs wait for that each time the disks fill.
