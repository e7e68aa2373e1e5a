# With `cold_start_wait`, two snapshots from before a growth formed a cluster of their own

**Status: partly fixed.** [A copy of a directory now has no history](../a-copy-has-no-history.md), and cannot cause this. What remains needs a disk that has gone back unseen, and is [a stated limit](../../docs/guarantees.md#the-limit).

**How it showed.** A cluster grew from three members to five. Two machines were restored whole and cut off. They were a vouched majority of the old three, and went on alone.

**Cause.** A short call took its majority from its own log. The growth relied on watermarks, but a snapshot of a whole machine holds the watermark too.

**Fix.** The wait does not end while more than f known slots are silent. That covers snapshots from after `member add`, and older ones if a cluster file names the new machines.
For the rest, `member add` is always refused without `--allow-old-disks`, and `cold_start_wait` is ignored without it. See [the design](../old-machines.md).

**Test.** The scripts `snapshots-from-before-growth` and `changes-that-old-disks-miss`, and the specification's `forks-snapshots-before-growth` and `forks-grow-2-1`. The seeds now restore real images from before a growth.
`TestOldDisksStartASecondClusterOnlyIfNothingExposesThem`, in `internal/testing/sim`, checks what remains from both sides.

**Cost.** `member add` needs `--allow-old-disks`, and a cold start with more than f silent machines needs `resume`.

**What remains.** Snapshots from before `member add` that include the old cluster file, if an operator has accepted that risk. The run `limit-wait-and-addition` shows that no rule can tell them from a power cut: [a quorum of old disks](protocol-a-quorum-of-old-disks-forks.md).

**Still open,** as a consequence of [the second cluster that snapshots can start](protocol-a-quorum-of-old-disks-forks.md), which has the marked test.
