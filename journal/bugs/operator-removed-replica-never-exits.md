# A removed replica that was started again, or that was down when it was removed, ran for ever and never exited with status 4

**Status: fixed.**

**How it showed.** Only a replica that was connected at the moment of its removal exited with 4. Any other logged "bad certificate" without end.

**Cause.** A replica learned of its removal from the primary. But the removal revokes the slot's certificate, so no peer talked to it again. Our tests removed only running replicas, or erased them.

**Fix.** The peer port now completes the TLS handshake with a revoked certificate, and then refuses the hello, so that it can give a reason. No frame passes. If the peer has executed
the slot's removal, the reason names the log and the epoch of a committed roster without the slot. The replica exits only on that evidence, and never because it is merely refused.
It ignores evidence of another log, or from before its own last change of members, since the slot may have been added again. A blank replica has no log to compare, so it needs a quorum of such peers.
Status no longer says that a removed replica in the highest slot belongs to another cluster.

**Tests.** `cmd/ledgerlog/testdata/removed-while-down.txtar`, `TestOnlyARemovedPeerIsToldOfItsRemoval` and `TestAReplicaExitsOnlyOnEvidenceOfItsOwnRemoval`.

**Cost.** The holder of a removed slot's key can learn the log's id and the epoch. The hello keeps its format, and an older build logs the reason.
A blank replica that is meant to use a removed slot again exits with 4 if it is started with the old certificate.

**What remains.** A removed replica must reach a peer to learn of its removal. Once its slot has been added again, it is only told that its certificate is revoked.

**Review.** An independent review found that one peer from a lost branch, which held a removal that the cluster had lost, made a sound voter or the primary exit and advise erasing its disk.
A replica that has a working primary now ignores the evidence: see `TestARemovalOnALostBranchStopsNoReplicaThatHasAPrimary`. So a replica that is removed while it runs may exit an election timeout later.
Without a primary, [that evidence still stopped it](operator-lost-removal-stops-a-sound-replica.md), until a later fix.
Revocation held on every path. A dialler believes only a replica's certificate of the right slot that it does not know to be revoked, and every connection that carries frames is checked and guarded.
