# A restore forgot a change of members since the last snapshot

**Status: fixed.**

**Found by** an independent check of the archive.

**How it showed.** A cluster grew to five members, archived a payment, and was restored with three.

**Cause.** Only a change of settings caused a snapshot or an access descriptor.

**Fix.** A change of members or standbys causes both too, and on a quiet log it causes a checkpoint.

**Test.** `TestAChangeOfMembersIsArchivedWithoutAPayment`, `TestABacklogIsNotRestoredWithoutItsMembers`.

**Cost.** One snapshot for each change of members.
