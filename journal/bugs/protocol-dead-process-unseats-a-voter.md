# Late messages from a dead process could take the seat of a voter that the primary did not hear

**Status: fixed.**

**How it showed.** In the simulator, a grey primary vacated a sound voter's seat when a poll from the voter's dead predecessor arrived. The voter was needed to replace that primary.
A first fix demanded a second poll, or a holder that was already silent. That only narrowed the window, and the simulator went on excusing the lost seat. A late answer to an old heartbeat had the same effect as a poll.

**The cause.** The primary took any message from another process in a silent holder's slot as a sign that the holder had been replaced. It did not ask when the message was sent.

**The fix.** A poll no longer vacates a seat. Another process takes the stream, and so ends the holder's seat, only by answering a later message of the primary than the holder did.
A predecessor died before the holder started, so it can't. The rule decides only when a seat is vacated, and not whether that is safe, so the specification is unchanged. The simulator's excuse is gone.

**The test** is `TestLateMessagesOfADeadProcessDoNotUnseatAVoter`.

**The cost.** After a restart, the old seat is vacated up to one heartbeat later. If the new process can't follow the primary, the old seat stays for `protocol.vacate`, as a dead replica's does.

A late poll also counted in [two lesser decisions](core-late-poll-swaps-a-member-or-ends-a-roll-call.md), until a later fix.
