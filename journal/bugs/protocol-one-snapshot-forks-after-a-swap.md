# With `cold_start_wait`, one member's snapshot and two former members forked the log

**Status: fixed.** What no rule can tell apart has a page of its own: [a quorum of old disks](protocol-a-quorum-of-old-disks-forks.md).

**How it showed.** Two dead members were swapped out. They came back, and met a member that had been restored whole. After the wait, the three served an old balance.

**Cause.** A short call asked only for a vouched majority of its own log's members, and the former members supplied two of the three.

**Fix.** The wait does not end while more than f known slots are silent. See [the design](../old-machines.md).

**Test.** The script `snapshot-after-a-swap`, and the specification's `forks-snapshot-after-a-swap` and `forks-swap-3-1`.

**Cost.** With two members dead, `cold_start_wait` now needs every standby to answer.
