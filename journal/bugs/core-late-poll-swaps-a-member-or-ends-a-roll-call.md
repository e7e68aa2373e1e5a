# A late poll from a dead process could swap out a member, or end a roll call

**Status: fixed.**

**Found by** reading, after [a related fix](protocol-dead-process-unseats-a-voter.md).

**How it showed.** A member had restarted with its history, and was catching up. A poll from a blank predecessor then arrived, and the primary swapped a standby in.
Likewise a caller took such polls for the restart of a silent member, and resigned. Neither lost a write.

**Cause.** The primary took a poll as proof that its sender runs in the slot now. A poll does not show when it was sent.

**Fix.** The primary polls back, at the slot's address, with a nonce that holds the time. Only an answer within an election timeout counts. Any build answers such a poll, so the wire format is unchanged.
The rule decides only when something is tried, so the specification is unchanged too.

**Test.** `TestALatePollOfADeadProcessSwapsInNoStandby` and `TestLatePollsOfADeadProcessEndNoRollCall` in `internal/consensus/vsr`.

**Cost.** One more poll a heartbeat, while one of those two decisions is pending. A caller no longer notices the restart of a member that it cannot dial.
