# A replica that keeps restarting on too old a build blocks a cold start, although `cold_start_wait` is set

**Status: open.**

**How it shows.** It was [an admitted limit](../checks/limits-that-were-never-run.md), which an independent check ran in the simulator. The power fails during `upgrade finalize`,
and one machine returns on the earlier build. Its process exits when it meets the new version, and a supervisor starts it again, as the systemd unit does after two seconds.
The other four have vouched disks, and had not resumed after more than six times the wait. That breaks [promise](../../docs/promises.md) C4. No write is lost.

**Cause.** Each new process answers a poll before it exits, and any answer starts the wait for its slot again (`recordAttendance` in `internal/vsr`). Yet a roll call cannot seat that build, and so counts it as silent.

**No fix has been tried.** The wait could ignore the answers of such a build. That changes when a cold start may go without a disk, which is the rule that can lose writes, so it needs the specification and a review.

**Tests.** `TestAShortColdStartGoesOnWhileABuildThatIsTooOldKeepsRestarting` in the simulator is expected to fail. `TestAShortColdStartGoesOnOnceABuildThatIsTooOldHasExited` shows that the wait ends if nothing restarts the process.

**What to do.** Start the right build on that machine, or stop its service. The replica's log names the version that it needs.
