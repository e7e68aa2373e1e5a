# Where disks lack room and writes cannot be slowed enough, a rebuild may never end

**Status: open.**

**Found by** reading [the fix for holds with retention](storage-holds-with-retention-outrun-a-rebuild.md).

**How it shows.** In the simulator, the load is holds of 16 legs with 15 s of retention, donors have no room for expired segments, and `max_follower_lag` is zero. A copy at 1.25 times the log's rate has not ended after 600 s. Status says that it is falling behind. No write is lost.

**Cause.** A copy that history outruns needs room: at its donors for expired segments, and on its own disk for the log. Without that room, only slower writes let the copy end. The primary slows no writes for a standby, or if `max_follower_lag` is zero. It never slows them below an eighth, so beside donors without room, history that grows over eight times as fast as the link also outruns a copy.

**Possible fix.** Slow the writes in these cases too. Until then, an operator can add disk space, raise the copy's rate or lower the load. No fix has been tried yet.

**Test.** `TestARebuildEndsAlthoughDonorsHaveNoRoomAndWritesCannotBeSlowed` in `internal/testing/sim` is expected to fail. The other cases are from reading, and have no test of their own.
