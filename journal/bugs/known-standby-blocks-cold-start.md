# A standby with the best log and one broken link kept five healthy members from restarting after a power cut

**Status: fixed.**

**How it showed.** A standby near the primary often ends with the longest log. If it then could not reach one member, the members gave way to it for ever.

**Cause and fix.** The same as for [a member with a broken link](known-one-broken-link-blocks-cold-start.md): a member now copies the end of the standby's log, and calls the roll.
The standby's log is not ignored, since it may be the only sign that the members' disks have forgotten.

**Test.** The script `standby-outdoes-the-members`, which used to expect the stall.

**Cost.** None beyond that fix.
