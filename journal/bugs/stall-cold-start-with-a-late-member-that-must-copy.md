# A cold start waited for a member's id index to be compacted

**Status: fixed.** Seed 8816 of the simulator found it, at d2ae2695.

**How it showed.** After a power cut, one member was blank, one could receive no copy, and one booted late. The roll call's entry needed the late member. That member copied a checkpoint in 0.2 s, but had not installed it ten seconds later. No write was lost.

**Cause.** An install waits until the id index has settled, so that execution can then outrun a growing log. It waited even while the log stood still for want of this very replica.
The seed's index had 194 runs and 4 KiB of memory, and would have taken about 28 s to settle.

**Fix.** The copy waits for the index to settle only while the replica has a working primary (`rebuildStoreState`). It still waits for a crowded index, which bounds memory and open files.
At ac8362ae the seed's last check was marked as expected to fail. That exemption is gone, and the unchanged seed passed with this fix.

**Test.** `TestAColdStartDoesNotWaitForAnIndexToSettle`.

**Cost.** Such a replica executes more slowly until its index has settled.
