# After a power cut, a replaced machine that booted first stalled the cluster

**Status: fixed.** An independent check of the core found it. No write was lost.

**How it showed.** A replica was moved by `member set`, rebuilt and seated. The power failed, and the old machine booted 8 s before the new one. No write was taken for the 90 s of the check, and neither process exited.
A move by SIGHUP had the same stall, with the old machine at the logged address.

**Cause.** A peer has two addresses for a slot, from the log and from its cluster file, and stayed with whichever answered first. The roll call rightly distrusts the old machine's disk, and so waited for a machine that nobody dialled.

**Fix.** While there is no primary, and a replaced disk answers a replica's polls, the replica tries a handshake at the slot's other address every 2 s. If that succeeds, all its connections move there.
Until then it keeps the old machine, whose answers `cold_start_wait` and status need. No message and no rule of the roll call has changed: a peer might always have reached either machine.

Two other fixes were judged by reading. Always preferring the logged address is wrong after a move by SIGHUP. Making the old machine exit would need it to trust the log of a peer that has no quorum.

**Test.** `TestAReplacedMachineThatBootsFirstDoesNotBlockAColdStart` in `internal/server/node` covers both kinds of move. It replaces a test that only modelled the dialling.
See also `TestAWrongProcessIsLeftOnlyForOneThatAnswers` and `TestPeersSeekAnotherAddressOnlyWhileAReplacedDiskAnswers`.
On five real processes, writes resumed 0.6 to 1.1 s after the new machine started, in 4 runs of 4, and the old process exited 5 s later.

**Cost.** If both addresses lead to a replaced disk, as two names of one machine may, the peers reconnect to that slot every 2 s while the stall lasts. Peers of an earlier build still stay with the old machine.
