# A client whose clock is behind by more than retention gets "id expired" for new UUIDv7 ids

**Status: open.** No money moves, and nothing runs twice. It needs retention, which is off by default.

**How it shows.** An independent check ran with about a minute of retention, and clients whose clocks differed by more than that. Many writes never got a receipt. It was worse for a backlog, in which all ids were dated long ago.

**Cause.** A closed second is all that is left of its ids. A new id of that second and a retry of one that ran meet the same state, so they must get the same answer, and only a refusal is safe.

**What we considered.** None of these was built.

| Idea | Why not |
|---|---|
| Close a second later | Any delay is only a longer retention, and a clock can be further behind. |
| Let only punctual ids close a second | That helps a backlog, but not a slow clock beside any punctual client. Each late id would take 36 bytes for ever, so a lagging queue could fill the disks. |
| Keep a filter of each second's ids | It grows for ever, and still refuses the ids that it matches by chance. |
| Ask the archive | Commits must not depend on a bucket. |
| Run the id if its `after` is later than all thinned history | No id would run twice. But "id expired" promises that the id will never run, and the archive's "absent" then invites a new id. A look-up without `after` could say both while the write is still on its way, and the payment would be made under two ids. |

**What to do.** Retain more history than any id is old when it is first sent, or give such writes ids that are not UUIDv7.

**Test.** `TestASlowClockIsRefusedOnlyOnceTheHistoryOfItsSecondHasExpired` shows the refusal. `TestANewIDFromASlowClockRunsAlthoughItsSecondHasExpired` is expected to fail.

**Cost.** None, since nothing has changed.
