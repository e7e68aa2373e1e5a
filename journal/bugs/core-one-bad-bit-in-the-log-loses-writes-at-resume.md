# A replica that found its write-ahead log corrupt still claimed its history, so a cold start lost confirmed payments

**Status: partly fixed.** What remains is a disk that has lost its last second unseen, beside two members that are left out. That is [a stated limit](../../docs/guarantees.md#the-limit).

**Who found it.** An independent check of cold starts.

**How it showed.** Two replicas lagged, the power failed, and one bit was flipped in a third replica's log. That replica logged the damage, deleted the intact entries after it, and reported a vouched disk.
`resume` or `cold_start_wait` then went on without up to 19 payments. With one bad bit on each of the three holders, a default cold start lost up to 195.

**Cause.** A start treated every hole in the log as a torn last write, which nobody was told of.

**Fix.** The first entry of every write attaches to the log. So if that entry lies past a hole, a synced write has been damaged. Each write now ends with a mark that says where it began, which earlier releases skip as padding.
With that proof, or if the newest file is missing or cut short, a start first stores that the disk has no history. It then keeps the intact entries in `wal/*.stranded`, until the disk is seated again or is full.

The first version also took the uncommitted entries that an installed checkpoint had replaced for such proof. The log's model test found that.

**Tests.** `TestDamageBeforeTheLastWriteCostsTheHistoryButNoIntactEntry`, `TestALostNewestFileCostsTheHistory` and `TestStrandedEntriesAreKeptUntilTheDiskIsSeatedAgain`, and
`TestACorruptLogOnEveryHolderOfAWriteStallsAColdStart` in the simulator. `TestNoTornWriteCostsTheHistory` and every simulated run check that a sound disk keeps its history.

**Cost.** A cold start stalled if three of five logs were corrupt, until [such logs could be mended](core-three-corrupt-logs-stall-a-cold-start.md).

**What remains.** Damage within the very last write cannot be told from a torn write. So `resume` or `cold_start_wait` can still lose that one write,
if the other holders are absent. `TestDamageLosesAWriteOnlyIfItIsTheLastAndItsOtherHoldersAreLeftOut` checks that from both sides. Taking every torn write for damage would stall a cluster after an ordinary power cut,
and a second sync before each acknowledgement would double the disk's share of every commit.

The same holds for damage that erases every trace of the later writes. [Two other gaps](core-damage-before-the-last-write-still-passes-for-a-torn-write.md) have been closed.

Nothing joins the stranded entries of several disks into one log. That would need a new step in the roll call.

**Still open.** [The last attempt](../a-name-outlasts-a-restore.md#snapshots-of-machines) failed too. `TestResumeLosesNoWriteBesideADamagedLastWrite` is expected to fail.
