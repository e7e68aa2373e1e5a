# `member remove` took the only standby away while a member was dead

**Status: fixed.**

**Found by** an independent check of the guards on risky steps.

**How it showed.** Ten seconds after a member was killed, the command removed and revoked the standby that would have replaced that member.

**Cause.** A removal took an acknowledgement of any age to show that a replica was running.

**Fix.** Every replica that stays must also have answered since the request, as for the other changes of members. That only takes steps away from what the specification allows.

**Test.** `TestAStandbyIsNotRemovedWhileAMemberIsDown` in the simulator.

**Cost.** A removal takes one more round trip.
