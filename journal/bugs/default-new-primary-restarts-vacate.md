# Each change of primary started the minute of `vacate` again, so a dead machine kept its seat and blocked a cold start

**Status: fixed.**

**How it showed.** A machine died, the primary was restarted 45 s later, and the power failed after 90 s. The other four waited for the dead machine.

**Cause.** A new primary measured every silence from the start of its view. The automatic swap did too.

**Fix.** Heartbeats carry the length of each silence, and a new primary goes on from the last figure that it heard (`internal/consensus/vsr/silence.go`). That also works for a primary
that has just restarted, and counts no time in which there was no primary. Each slot still gets an election timeout in which to answer a new primary.

**Test.** The script `silence-outlasts-primaries`, in which every replica restarts during the silence.

**Cost.** A new field in heartbeats, which is empty unless a replica is silent.

**What remains.** A silence of under a tenth of `vacate` is not passed on, because those are common on full links, where longer heartbeats slowed a follower's catching up.
So a change of primary in the first six seconds delays the vacancy by that much at most.
