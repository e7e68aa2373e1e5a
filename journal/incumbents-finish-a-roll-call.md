# Former voters that never restarted may close a roll call without a silent member

**Status: current.**

## The problem

A roll call takes the vote of every replica that answers, and closes only when every listed slot has answered. So [one member that died during a call](bugs/default-needless-roll-call-stalls-four.md)
stalled four healthy replicas until it returned. Three of the four had been voters a moment before, and had forgotten nothing.

## The options

| Option | Result |
|---|---|
| Give the seats back when a call fails. | Not built. An answerer cannot know that the call has failed: the caller may have committed with others. |
| Let voters keep their seats while they answer. | Not built. It needs the doubts below as well, and an election could then append entries after a call's entry that has not committed, which the code rules out everywhere. |
| Trust any process that has voted and has not restarted. | **Loses a write** in 18 steps (`incumbents-any-seat`). A paused voter is replaced by a second process, which acknowledges a write. The first wakes, and answers for the slot. |
| Trust it only where every listed roster seats that very process. | **Loses a write** in 16 steps (`incumbents-no-doubts`). This was the first design, and looked like the argument for an election. See below. |
| Also require the callers of all earlier calls to answer. | Not built. It seems safe, but the caller's own death would still stall the rest. |
| Also doubt each slot for which an earlier call heard no incumbent. | **Chosen.** |

The story behind the doubts, with three replicas: C is paused, and a second process starts on a copy of its disk. A, B and that process answer a call. A and the second process commit its entry, and a write.
B hears no more. Then A is cut off, and C wakes. B and C both have voted and never restarted, and their logs seat them both. An election would fail, because B gave up its vote.
So B must remember what it gave that vote up *for*. The second ask tells it, and no call closes before every answerer has had the second ask.

A process must also be recognised in the roster of a failed call, under an incarnation that never voted. A disk's id does not serve, because a vouched disk keeps its id across a restart.
A list of incarnations has no bound. So a call now adds one to an incumbent's incarnation, and two numbers name them all.

## Evidence

The runs `incumbents-*` hold at up to 50 million states, with second processes, three successive calls, or five replicas. Three runs were given up at 3 GB, with no counterexample:
three entries and two views with second processes and every fault (48 million states), four entries and two views (43 million), and two views with a standby (44 million).

The script `death-in-a-roll-call` has the caller's death and the story above. The seeds have a directed fault, and the simulator's oracle judges each such call by which process really sent each frame.

## Cost and limits

- Three new fields in messages, from cluster version 5. Nothing is stored, and the commit path is unchanged.
- The silent member loses its seat at once, and `LedgerlogShortColdStart` fires.
- The incumbents must be a quorum. After a power cut there are none, so a member that dies during *that* call is awaited, as it would have been a moment earlier.
