# After three members were down at once, four sound ones waited for a dead fifth

**Status: fixed.** The fix needs cluster version 8, and disks that are vouched for.

**Found by** a review of the roll call.

**How it showed.** The power failed, and one of five machines never returned. With the default settings, the other four took no writes until an operator started a blank fifth, or ran `ledgerlog resume`.

**Cause.** Two of the four could be old snapshots, and the other two could have been behind. The default allowed for that even where watermarks vouched for all four, although the operator's blank fifth takes the same risk.

**Fix.** After five minutes, all members but one go on by themselves if their disks are vouched for, and are more than a quorum. [The journal](../four-disks-restart-by-themselves.md) has the options and the model's runs.

**Test.** `TestFourSoundMembersRestartWithoutTheFifth`, `TestTheStrictChoiceWaitsForTheFifth` and the script `all-but-one`. The first had no watermarks while it was marked as failing. It now has them, and waits out the real default.

**Cost.** Two unseen snapshots among the four can lose writes that only they and the silent member held. `cold_start_wait = "forever"` rules that out. Three members, and disks without a watermark on another device, wait as before.
