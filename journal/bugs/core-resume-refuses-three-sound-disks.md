# `resume` and a bare quorum refused three sound disks if one member had lost its seat

**Status: fixed.** The fix needs cluster version 8. At version 7, status no longer advises `resume` there, and the refusal names a remedy that works.

**Found by** an independent check of the core. [An earlier check](../checks/last-check-of-version-7.md#a-wait-for-a-member-without-a-seat) had met the same wait with `cold_start_wait`.

**How it showed.** One member was down for over a minute, the power failed, and that member returned with two others. Status showed three vouched disks and advised `resume`, which asked for a disk with data.

**Cause.** A short call counted only seated members, and its entry needed a quorum of the old seats, of which only two had answered. Status gave its advice by a count of its own.

**Fix.** Any member's trusted disk counts. If too few seats answer, the entry [needs every member that it seats](../four-disks-restart-by-themselves.md#members-without-seats).
Status advises `resume` only if a replica reports that it would make that very plan.

**Test.** The script `members-without-seats`, `TestAdviceOnAColdStart` and `TestStatusAdvisesOnlyWhatRestartsTheCluster`.

**Cost.** The disks that such a call leaves out count as having lost data until they rejoin, as they would behind blank stand-ins.
