# In an archive that an earlier release began, `archive verify` passed although the log from before a restore was deleted

**Status: fixed.**

**How it showed.** It remained after [the fix for new archives](archive-deleted-predecessor-reads-as-expired.md). If the earlier log's directory and its object in `logs/` were both gone, reads called that history expired.

**Cause.** An origin that e27a0155 wrote does not say what its log inherits. That release advised deleting the object in `logs/` to drop an earlier log, so a loss looked like that choice.

**Fix.** An audit that finds such an origin, and its predecessor, records the inheritance in a new object. That happens within a minute of the upgrade, at any cluster version.
A predecessor that was deleted before then still counts as dropped, since that was the documented way.

**Test.** `TestAPredecessorThatIsGoneIsALossAlsoIfTheOriginIsOfVersion5`, in `internal/replica/archiver`. It now runs one audit before the loss.

**Cost.** Two more requests for each audit of such an archive.
