# A replica with a slow clock said that it was ready, and refused valid clients

**Status: fixed.**

**Found by** an independent check of wrong clocks.

**How it showed.** A replica booted two days slow. It voted and `/readyz` gave 200, but every call got `bad certificate`. By the same rule, a slow clock let expired certificates in, and a fast one refused valid ones.

**Cause.** Certificates were judged by the machine's clock, although the replica knew that clock to be wrong.

**Fix.** While a quorum's readings arrive promptly, the machine's clock is kept within [the interval that they allow](core-slow-clock-posts-an-expired-hold.md). A certificate's start counts as reached if it is not after that interval. Without a quorum, the machine's clock decides as before.

**Test.** `TestCertificatesAreJudgedByTheClockAsAQuorumCorrectsIt` in `internal/server/pki`, and `TestAReplicaLearnsTheErrorOfItsClockOnlyFromAQuorum` in `internal/replica`.

**Cost.** If most clocks are wrong, the other replicas now misjudge certificates too.

**A gap in the first fix.** An independent check booted three slow clocks, and corrected two. The replicas set those two back again, by a bound from before the correction. Certificates now go only by the clocks as they are (`TestACorrectedClockIsNotSetBackForCertificates`).
