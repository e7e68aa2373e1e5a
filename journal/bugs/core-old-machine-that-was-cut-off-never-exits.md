# A replaced machine that had only been cut off never exited, and passed for its successor

**Status: fixed.**

**Found by** an independent check of the runbook for a lost site.

**How it showed.** When the old site's network returned, its processes stayed `electing`. Status called their sound successors "behind", and `--safe-to-stop` failed. A blank second process could also depose a primary.

**Cause.** Three rules trusted any process with the slot's certificate.

- A poll was answered on its own connection only if the asker said that it was no voter. And only a non-voter acted on hearing that its slot was taken.
- Any process's beacons counted as the slot's.
- A beacon's echo counted as a round trip even if it echoed another process's clock.

**Fix.** The roster decides. A process that it does not seat is answered on its own connection, and exits, voter or not, once its slot has been reported taken for some seconds.
While the seated process is alive, the other's beacons, probes and clock are ignored. An echo of another process measures nothing.
A first form also dropped echoes of the same process's previous incarnation. It lost true samples after each roll call, and failed two of the simulator's tests.

**Test.** `second_process_test.go` in `internal/replica`.

**Cost.** If a holder dies without closing its connections, its successor's beacons are ignored for up to one election timeout.

**The choice of address is unchanged.** A peer that cannot reach a slot's logged address falls back on its cluster file, and stays with an old machine that answers there. That now ends when one of the two processes exits.
Always returning to the logged address would be wrong after a move by SIGHUP, where the log has the old machine. So [the old machine itself gives way](core-replaced-machine-takes-its-slot-back.md).
