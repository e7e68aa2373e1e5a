# A directory of another log was refused only after its write-ahead log and hard state had been rewritten

**Status: fixed.**

**How it showed.** A replica was started on a directory from before a new founding. It exited once a quorum had answered its poll, but had by then rewritten files, and the disk was no longer vouched for. No entry was lost.

**Cause.** The label does not name the log, and a replica opens its disk before it can hear its peers.

**First fix.** Before its first write, a replica compared the directory with its watermark, and asked its peers for up to a second. That second
[lengthened every restart after a power cut](../cost-of-the-fixes.md#restarts). If the peers answered later, and `--dir` had brought its own default watermark, the files were rewritten as before.

**Fix.** [A start keeps its writes in memory until peers confirm its log](../name-the-log-first.md), however long that takes. A watermark that has moved on to another log still refuses the directory at once.

**Test.** `TestADiskOfAnotherLogIsUnchangedEvenIfThePeersAnswerLate` and its neighbours in `internal/server/node`, and `TestTwoWrongDirectoriesDoNotConfirmEachOther` in `internal/replica`. All compare every file.

**Cost.** If a watermark alone is put back to before a salvage, its replica does not start until an operator moves the watermark aside. A lone replica executes only as much of its log as fits in memory.
