# A cold start can stall if one member cannot catch up, and a late member must copy a checkpoint

**Status: open.** Found by seed 8816 of the simulator, at d2ae2695.

**How it showed.** After a power cut, one member was blank, one could receive no copy, and one booted late. Ten seconds later the late member was still copying a checkpoint, and nothing had committed. No write was lost.

**Cause.** Not traced.

**Attempt.** None yet. That seed's last check is marked as expected to fail. A change of timing can hide the bug from the seed, so use that commit.

**Test.** `TestAColdStartEndsWithALateMemberThatMustCopy` is expected to fail.

**Cost.** None yet.
