# After an upgrade, a cluster took its own interrupted batch for another branch

**Status: fixed.** The simulator found it.

**How it showed.** Seed 21333 at fab9d01f never backed up again. A batch had written descriptors at version 5 and then failed, a skip had let that history expire, and the cluster was upgraded.

**Cause.** Version 6 demands an announcement for each expired segment beyond the progress, but version 5 announces nothing.

**Fix.** Every batch of version 6 signs the archive first. An archive that began earlier and has no signature is judged as at version 5, by its disputes.

**Test.** `TestABatchThatWasInterruptedAtVersion5IsNotTakenForAnotherBranch` fails without the fix.

**Cost.** Until the first segment is archived at version 6, a skip can still adopt the undisputed uploads of a test copy at version 5.
