# In an archive that an earlier release began, `archive verify` passes although the log from before a restore is deleted

**Status: open.**

**How it showed.** It remained after [the fix for new archives](archive-deleted-predecessor-reads-as-expired.md). If the earlier log's directory and its object in `logs/` are both gone, reads call that history expired.

**Cause.** An origin that e27a0155 wrote does not say what its log inherits. That release advised deleting the object in `logs/` to drop an earlier log, so a loss looks like that choice.

**Fix to try.** Record what the log inherits in a new object, while the predecessor is still there.

**Test.** `TestAPredecessorThatIsGoneIsALossAlsoIfTheOriginIsOfVersion5`, in `internal/replica/archiver`, is marked as expected to fail.

**Cost.** None yet.
