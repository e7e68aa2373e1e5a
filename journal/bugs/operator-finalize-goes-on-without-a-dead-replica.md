# `upgrade finalize` went ahead although a replica had died a moment earlier

**Status: fixed.**

**How it showed.** An independent check of upgrades stopped a follower, and at once finalised without `--allow-absent`. The command printed "replica 4 does not answer" and then "Done." That replica could no longer roll back. No write was lost.

**Cause.** The primary accepted any answer within the last election timeout. Changes of members and revocations of replicas used the same rule. A revocation just after two of five replicas had failed stalled the cluster.

**Fix.** The primary holds such a request until answers to messages that it has sent since allow the change (`answeringSince` in `internal/consensus/vsr`). It refuses as soon as the older answers would not allow the change either, so the wait needs no timer. No message has changed, and no safety proof rests on these checks. The primary's own swap of a lost member has no request, and is as before.

**Test.** `TestFinalizeIsRefusedJustAfterAReplicaHasDied`, `TestThePrimaryRefusesToRevokeAVoterJustAfterTwoOthersHaveFailed`, and the trace `37-change-just-after-a-death`. Three older traces and six scripts cut a link just before a change. They now cut it just after the heartbeat, with the same outcomes.

**Cost.** A change takes one more round trip. A revocation of a replica holds writes back until the next heartbeat, or for an election timeout if it is then refused. A primary that runs e27a0155 keeps the old rule.
