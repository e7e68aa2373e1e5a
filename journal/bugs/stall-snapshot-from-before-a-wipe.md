# One snapshot from before a member's last wipe blocks a cold start, although the other members are sound

**Status: open.** [A check of the promises](../checks/promise-check-of-version-5.md#a-snapshot-from-before-a-wipe) found it. Ending the wait would bring back a fork.

**How it shows.** A member is wiped, and regains its vote. After a power cut it returns on a snapshot from before the wipe. The restart waits, and status names that member.

**Cause.** A disk that the log shows to be replaced does not answer for its slot, because its successor may be sound, out of reach, and the only holder of a write.
A snapshot from before a wipe holds the same bytes as a machine that was replaced.

**What was tried.** The narrowest relief lets one replaced disk count as blank, and only if every other slot answers with history of its own. In the specification that loses a write in 16 steps (`waits-not-for-a-lone-replaced`),
where the same bounds hold with the wait (`waits-for-a-replaced-disk`). The successor and f others commit the write, those f go back to snapshots, and the replaced machine answers. A replaced machine is no fault, so that is within the budget.

A watermark that outlives the snapshot does tell the two apart, and the cluster then restarts by itself (`TestAWatermarkExposesASnapshotFromBeforeAWipe`).

From cluster version 8, four vouched disks also [go on without that member](../four-disks-restart-by-themselves.md) after five minutes. The wait remains for other disks, and with three members.

**Test.** `TestOneSnapshotFromBeforeAWipeDoesNotBlockAColdStart` is expected to fail. The checkers used to end this wait and pass. The outside checker now fails with `replaced-awaited`, and `ledgerlab sim` lists each such seed as a breach of P5.
Both then empty the disk, to check the other promises in the rest of the run.

**Cost.** An operator must start that member on its latest disk, or on an empty one.
