# `member demote` was accepted although the remaining members lagged, and writes stopped until they had caught up

**Status: fixed.**

**How it showed.** Two of five members were over a minute behind. Demoting two of the other three stopped writes for that long, and could not be undone.
Likewise, if two of the remaining three disks were low, every write was then refused.

**Cause.** `checkNewMembers` asked whether a promoted standby was near the head. Of the members that stay, it asked only whether they answered.

**Fix.** A change of members needs a joint quorum of voters that are near the head. It is also refused if the old members have a quorum with disk space, and the new would not.

**Test.** The trace `35-lagging-replicas`, and `TestAShrinkMustLeaveAQuorumWithSpace`.

**Cost.** Two new reasons for a refusal.
