# A directory of another log was refused only after its write-ahead log and hard state had been rewritten

**Status: partly fixed.**

**How it showed.** A replica was started on a directory from before a new founding. It exited once a quorum had answered its poll, but had by then rewritten files, and the disk was no longer vouched for. No entry was lost.

**Cause.** The label does not name the log, and a replica opens its disk before it can hear its peers.

**Fix.** Two checks come before the first write (`internal/replica/same_log.go`).

- A disk is vouched for only once its watermark names its log. So if a vouched disk meets a watermark of another log, the two do not belong together.
  [The default watermark](../a-watermark-by-default.md) vouches for nothing, so the directory's file `WATERMARKED` records the same fact.
- Otherwise the replica asks the other members which log they run, and refuses the directory if a quorum of them vote in another. It stops waiting as soon as
  no such quorum is possible, and after one second at most. The question is an ordinary poll, so the wire format is unchanged.

**Test.** `TestAWatermarkKeepsADiskOfAnotherLogUnchanged` and `TestADiskOfAnotherLogIsUnchangedEvenWithNoWatermark` in `internal/node`. Both compare every file, as does `default-watermark.txtar` in `cmd/ledgerlog`.

**Cost.** If a watermark alone is put back to before a salvage, its replica does not start until an operator moves the watermark aside. A start on a directory that holds
a log takes four more round trips, and up to a second if most peers are silent or are starting at the same moment. That second [lengthened every restart after a power cut](../cost-of-the-fixes.md#restarts),
so a replica that has a checkpoint now asks while it reads its log.

**Review.** An independent review added the second check.

**What remains.** The default watermark goes by the directory's path, so it exposes a wrong mount, but not a wrong `--dir`. A replica must start when its peers do not answer, or no cluster could restart after a power cut. If they answer only later, and no watermark has exposed
the directory, the replica has opened the log for writing by the time that it exits. It loses no entry. `TestADiskOfAnotherLogIsUnchangedEvenIfThePeersAnswerLate` shows that,
and is expected to fail. A whole fix must run the protocol on a read-only store until a peer of the same log is heard. That has not been tried: a lone replica would then execute nothing, and
an operator relies on its position, and on the revocations in its log, to choose between `resume` and `salvage`.

In that test, and with a checkpoint on the disk too, only `wal/` changes: the newest file loses its unused space, the spare file is renamed, and the control file is stored again. Putting off those writes would pass the test,
but would not fix the bug, since a replica that replays a longer log also writes segments, checkpoints and its index. Holding all writes in memory would cover those, up to some size. But every restart would then begin
with syncs that are not real, and one message sent too early could lose a write. That risk was judged far worse than this bug.

A prototype opened a directory only once some peer had answered from the same log. It passed the marked test, and failed two tests that start a replica with no answer. A replica answers only after it has opened its own disk, so no cluster would have restarted after a power cut.

No rule can *recognise* the directory sooner. With no watermark and no answer, the replica has the same files and the same silence as the first replica to return after a power cut, and it writes only what that replica would.
`TestADiskOfAnotherLogKeepsItsLogAndItsIdentityIfThePeersAnswerLate` checks that the log and the hard state are as they were, except that no watermark vouches for the disk. With either kind of evidence, the two tests above find every file unchanged.
