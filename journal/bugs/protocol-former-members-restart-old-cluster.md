# After three swaps, the former members and two faulty members restarted the old cluster, and the same money was spent twice

**Status: fixed.** What no rule can tell apart has a page of its own: [a quorum of old disks](protocol-a-quorum-of-old-disks-forks.md).

**How it showed.** Three standbys had been swapped in. One member was then wiped, and one put back from an image. Cut off with the three former members, they held a roll call by the old roster.

**Cause.** A roll call awaited only the members that its log listed. The silent standbys were by then a quorum of the real members.

**Fix.** A call goes on by itself only if at most f known slots are silent. See [the design](../old-machines.md).

**Test.** The script `former-members-return`, the seeds' `formerMembersReturn`, and the specification's `forks-former-members` and `forks-two-swaps-3-1`.

**Cost.** A cold start with more than f silent machines needs `resume`.
