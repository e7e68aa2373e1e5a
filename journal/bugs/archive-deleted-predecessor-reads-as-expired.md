# If an earlier log vanished from the bucket, verification passed and its history read as expired

**Status: fixed.**

**How it showed.** An independent check deleted the directory of a restored log's predecessor, and that log's object under `logs/`.

**Cause.** A restored log begins with a gap for all that it does not retain. Nothing recorded whether an earlier log had ever held those positions in this bucket.

**Fix.** The origin records how far earlier logs accounted for history when the archive began. One of them must have a segment or a gap for each such position. A log that got its URL from a restore or a salvage, and finds no earlier log there, expects all that it shares.

An origin that an earlier build wrote lacks the field. There, deleting the predecessor's origin still gives its history up, as that build advised. [The decision](../absence-in-the-archive.md) has the options, and the limits.

**Test.** `TestAPredecessorThatIsGoneWithoutATraceIsALoss` in `internal/replica/archiver`. `TestVerifyNamesAPredecessorThatWasEmptied` had demanded the wrong result, and now demands the loss.

**Cost.** Giving up an earlier log's history takes a pruning.
