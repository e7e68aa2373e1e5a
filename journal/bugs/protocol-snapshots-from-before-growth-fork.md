# With `cold_start_wait`, two snapshots from before a growth formed a cluster of their own

**Status: partly fixed.**

**How it showed.** A cluster grew from three members to five. Two machines were restored whole and cut off. They were a vouched majority of the old three, and went on alone.

**Cause.** A short call took its majority from its own log. The growth relied on watermarks, but a snapshot of a whole machine holds the watermark too.

**Fix.** The wait does not end while more than f known slots are silent. That covers snapshots from after `member add`, and older ones if a cluster file names the new machines.
For the rest, a cluster with `cold_start_wait` refuses `member add` without `--allow-old-disks`. See [the design](../old-machines.md).

**Test.** The scripts `snapshots-from-before-growth` and `changes-that-old-disks-miss`, and the specification's `forks-snapshots-before-growth` and `forks-grow-2-1`. The seeds now restore real images from before a growth.

**Cost.** As in the design, and one more refusal.

**What remains.** Snapshots from before `member add` that include the old cluster file, if the override was given, or the setting was turned on later: [a quorum of old disks](protocol-a-quorum-of-old-disks-forks.md).
