# Seat only a process that knows it has no seat, and check the protocol in a model first

**Status: current.**

## The problem

At cf594d3 an acknowledged write could be lost within the fault budget. An independent review wrote a model of the protocol, and its
checker gave a counterexample of 11 steps. On the real code, with five replicas, it goes like this:

1. Replica 4 asks for a seat and gets it. A second copy of its request arrives later, and the primary remembers it.
2. Replica 4 is cut off, and its seat is vacated. It does not hear of that, so it still votes.
3. It returns. The primary finds the remembered request, and appends an entry that seats the same incarnation again.
   Now a voter is named in a roster that has not committed. The safety argument assumed that this could not happen.
4. Its vote elects a primary in view 10, with only two votes from the committed roster. That view's first entry reaches replica 4 alone.
5. Those two voters are put back from old images. The committed roster now knows nothing of view 10, and a roll call opens view 6. A write commits there.
6. After a power cut, replica 4's entry of view 10 makes its log the best. It replaces the write.

A variant stalls the cluster for ever. The scripts `reseated-unawares-then-lost` and `reseated-unawares-then-stalled` tell both stories.

## Why our tests missed it

- **The faults.** Nearly all of the simulator's duplicates arrived within one election timeout of their originals, and a frame that it held back
  was not delivered on time as well. No fault replayed a live process's request, kept that process from hearing of its vacancy, and then forced an election.
- **The oracle.** It counted an election's votes by the winner's latest roster, as the code does, so it shared the code's assumption. Only the loss itself
  would have shown, and that takes two more rounds of old images.
- **The argument.** `docs/protocol.md` said that a witness's log is better than the caller's, and did not say why. The missing step is the one that failed:
  every view that was won must be known to a quorum of a committed roster.

## Options

| Option | |
|---|---|
| Ignore a request from a process that is seated, and clear the request when a seat is vacated | Not enough. The copy can arrive after the vacancy, and the primary can't tell it from a new request. Not built. |
| Put the sender's commit number in the request | Safe. But a restarted process asks while its predecessor is still seated, so every recovery would wait for a second poll and request. Not built. |
| Never seat an incarnation twice | Needs a record of past incarnations that outlives views and checkpoints. Not built. |
| **Seat only a process that has reported a commit number at or past the latest roster** | Chosen. Every reply to the primary already carries that number. A voter that learns of its vacancy starts over as a new incarnation, so whoever reports it is not a voter. |
| **A roll call gives up if an answer reports a commit that the caller lacks** | Added too. Alone it turns this loss into a stall. |

Both rules landed in 9330d3d. The second is not needed within the fault budget: the model holds without it (`ignores-commit`). We keep it because it does not rest on the order of
views, and because it helps beyond the budget. In the script `commit-known-to-a-blank-disk`, three of five disks have forgotten, but one of them has copied the write back. Without the
rule, the other four lose the write in silence. With the rule they stall.

## What the tests do now

- The oracle checks that an election's votes include a quorum of the last committed roster in the winner's log. That catches step 4 as it happens.
- The fault "replayed messages" records what replicas send, and delivers it again after each change of the roster. The fault "unseated unawares" has a voter lose its seat unheard,
  and then forces an election that needs its vote. With the first rule taken out, 7 of the first 400 seeds failed at 9330d3d.
- The model is now [`spec/`](../spec). Its quick tier runs in CI, and rules are changed there first. With the new check on elections, it finds this bug in 7 steps, 226,000 states and under a second.

The model has to be careful about knowledge. It usually lets a replica know of every commit, which allows more behaviour than the code has. For the second rule that would allow less,
and so hide bugs. There the model grants only what a replica's own entries prove.
