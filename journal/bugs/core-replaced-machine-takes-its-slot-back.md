# A replaced machine took its slot back while its successor restarted

**Status: fixed.**

**Found by** an independent check of moved replicas.

**How it showed.** A replica was moved by `member set`, and rebuilt. The old machine returned during a restart of the new one, and was seated. The new one exited with "another live process holds this slot", and status listed an address at which nothing ran.

**Cause.** Peers fall back on the address in their cluster files, and any process that they reached could ask for a seat.

**Fix.** A process that has caught up exits instead of asking for a seat, if the log gives its slot both another address than its own cluster file does, and another disk. Its error says how to move the replica back. To the specification that is a crash.

Dropping the fallback was no option. After a move by SIGHUP the file is newer than the log, and a peer that has restarted cannot tell which is the newer. The disk's id can.
An old machine still takes a slot whose successor has never been seated. So does one whose disk is blank, or whose own cluster file has the new address. It [gives the slot up](core-replaced-machine-passes-for-its-successor.md) when the successor starts.

**Test.** `TestAnOldDiskGetsItsSlotBackUnlessTheSlotHasMovedToAnother` in `internal/replica`.

**Cost.** To go back to the old machine with its old disk, an operator must first run `member set`.
