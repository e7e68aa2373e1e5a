# Status counted a replica that had lost its seat, and did not know yet

**Status: fixed.**

**How it showed.** The script `runbooks` failed once on a busy machine. A revoked replica got a new certificate, and status said "5 of 5 replicas vote". Two others were then wiped, and the cluster stalled with two voters.

**Cause.** Status took each replica's word for its role. The primary had vacated the seat, but the replica had only just reconnected, and still called itself a follower.
That moment follows any long absence. It became easy to hit once a revoked replica lost its seat at once.

**Fix.** A member counts only if its seat is filled in the roster of the best-informed replica.

**Test.** `TestAFollowerThatHasYetToLearnOfItsLostSeatIsNotCounted`.

**Cost.** None.
