# No replica changes branch by itself

**Status: current.** [The guarantees](../docs/guarantees.md#when-two-branches-meet) say what is promised when two branches meet.

## The problem

A replica whose commits a `resume` had lost used to set its data aside, and rejoin. [The outside checker](checks/outside-check-of-version-5.md) showed a running copy taking two real members by that rule.
They served the copy's ledger at the real addresses, and acknowledged at least 50 writes that the real log never got.

The model had passed the rule, because we had asked it the wrong question. Its property said that a copy takes at most a minority, so that the real cluster survives. But any one replica answers clients.
The new property, `DEFECTED`, says that no replica serves a copy while the branch that it left goes on.

## The options

| Rule | Result |
|---|---|
| Give way to a cold start that went without this slot, as built | Fails in 12 steps (`meeting-g5-left-out-gives-way`). |
| The same, unless the replica has heard a primary of its own since that cold start | It would have passed the checker's run. It fails in 12 steps on a member that went down before the copy began, even with a perfect clock (`meeting-g5-absent-gives-way`). |
| Let only a disk that was never seated start again, since it has promised nothing | Fails in 13 steps: a member is exposed for the whole of its rebuild (`meeting-g5-unseated-gives-way`). |
| Give way only to an operator's `resume` | Not modelled. A restore drill on three machines begins with the same command. |
| **Never give way** | Holds. |

No other rule can work. Take a replica that returns after a `resume` has lost its writes. Now let the machines that resumed be copies, whose originals run on out of its reach.
The replica has the same disk and gets the same messages in both histories.

## The cost

A replica that returns with writes which the cluster has lost waits for `ledgerlog set-aside`, and is one faulty member until then. Status, the log and `LedgerlogForked` say so. Those writes need an operator anyway.

P5 is as before wherever no write was lost: the deleted rule ran only after a fork. A replica that a harmless `resume` went without still rejoins by itself.

## The tests

`TestACopyTakesNoMemberThatReachesOnlyTheCopy` has four histories of the member, and all four failed before the change.
The checker's `copy-meets` met the case only with one draw in four, and a short `vacate`. It now ends with the worst case for every seed.
