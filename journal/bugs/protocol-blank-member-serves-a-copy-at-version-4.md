# At version 4, a blank member served a copy of the cluster although the real cluster dialled it

**Status: fixed.**

**How it showed.** In [an independent check](../checks/check-of-payments-and-the-client-port.md), two blank members had a cluster file that pointed at a running copy with the real certificates.
They served the copy at the real addresses for all 12 s, and 413 acknowledged writes are not in the real log. At version 5 they never served.

**Cause.** At version 5 each frame names its sender's generation, so the member [asks the stranger for its branch](../no-replica-changes-branch.md). A frame of version 4 names none.
The copy's cold start had given it the later view, so the member dropped each of the real primary's Prepares as a deposed primary's.

**The fix** is in `internal/consensus/vsr/secondprimary_v4.go`, and sends nothing new. A deposed primary soon resigns, and the log still seats its incarnation. So a primary that goes on, and has no seat in this log, leads another cluster.
While a replica hears one, a blank disk asks for no seat, and a follower answers no client. A replica that already had its vote first waits four election timeouts. The rule only delays a seat and refuses clients, so the specification is unchanged.

**What failed.** At first a primary stopped serving too. We reasoned that a copy needs most of its addresses for its own quorum, and so dials only a minority of the real members.
That is false once the memberships differ: `TestCopiesFromBeforeTheUpgradeDoNotHaltTheCluster` halted a shrunk cluster. Now a primary always goes on.

**Tests.** `TestInVersion4ABlankMemberStopsServingACopyOnceTheRealClusterDialsIt`, `TestInVersion4AMemberThatHearsTwoWorkingPrimariesServesNeither` and `TestInVersion4ACopyThatDialsEveryRealAddressDoesNotHaltTheCluster`.

**Cost.** The replica cannot tell which side is real. So at version 4, a real follower that a copy's primary dials sends its clients elsewhere, and a rebuilt one waits for its seat. Status says that the log has two branches.

**The limit.** A member that has joined the copy and been elected its primary, all before the real cluster first dials it, goes on.
It has the same disk and gets the same frames as a rebuilt real primary that a copy dials, which must go on. Version 5 tells the two apart.
