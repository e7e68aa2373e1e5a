# A roll call commits on joint quorums, and does not wait for the stalest disk

**Status: current.**

A restart by roll call used to wait until every replica had caught up, even one on an old disk image. It now commits on a quorum
of the new roster and of each earlier roster, as in joint consensus. A *call* below is a roll call, and the *caller* is the
replica that leads it.

## The problem

[The second check of the promises](checks/second-promise-check.md#failures) cut the power to five machines and put two disks back
from images 36 s old. Writes resumed only when those two had caught up. A roll call's entry committed when *all* whom it
seated held it, so the stall grew with the image's age, up to a whole rebuild.

Two tests reproduced it before the change. In the script `stalest-disk` the copy never ends, and nothing ever committed.
`scenarios/stale-images.toml` puts back two images whose whole history has expired, behind links of 300 Mbit/s:

| One run each, five replicas on 22 cores, 120,000 transfers a second | Before (1bb14bc) | After |
|---|---|---|
| From the start to the first primary | 16.1 s, and P5 was broken | 5.4 s |
| Until the two old images vote | 16.2 s | 23.9 s |
| Transfers a second meanwhile | 0 | 129,000 |

The 5.4 s miss the scenario's own target of 5. They are the current disks opening and executing their logs, and the
entry was appended half a second after the caller had opened its disk. The old images take longer than before because
they now share their links with the live log, and give way to it.

## Options

| Option | |
|---|---|
| Treat a disk that is far behind as blank | Its answer would be ignored, though it may be the one honest witness. Not built. |
| Seat only the most current quorum, and leave the other slots vacant | Needs a measure of "about as current", and a log's end is a poor one: a disk with the whole log may have an hour of repair ahead. A wrong guess stalls as before. It also leaves a roster of three, so that losing one of them for good needs an operator even after the others have caught up. It needs the same rule about earlier rosters as the next two. Not built. |
| Seat all, and commit on a quorum of the new roster | Loses writes. See below. |
| **Seat all, and commit on a quorum of the new roster and of each earlier one** | Chosen. Nothing is guessed: the quickest three decide. |

## Why it is safe

[The argument](../docs/protocol.md#the-roll-call) needs one thing of a committed entry: that the roster in force before it
has f+1 *witnesses*, slots that hold it or count as having forgotten. A later call hears that whole roster, and at most f
have forgotten. Unanimity gave that with room to spare. Now it is asked for directly, as joint consensus does.

- **A quorum of the new roster is not enough.** Say only 0, 1 and 2 had seats, and the entry reaches 0, 3 and 4. Put 0 back
  from an image, and 0, 1 and 2 are a complete roll call that has never heard of it. That takes one forgetful disk.
- **Each roster that the log lists counts**, not only the last that it knows to be committed. A pending vacancy may have
  committed, and an image may know that although no answerer does.
- **A blank disk is a witness.** It is among the f until it is seated, and its seat comes after the entry. The old rule
  relied on this too, without saying so. The entry itself still needs f+1 real copies.
- **A disk that is left behind** keeps its history and its old rosters. It is no different from a straggler: if its log is
  the best that some call hears, the first commit that it lacks has witnesses in a roster that it lists.
- **Its seat is not a vote.** It now gets the seat before it has recovered, so `takeOrLoseSeat` checks what asking for a seat
  used to show: that it holds everything retained, and has caught up. Until then an old image still counts among the f.

The randomised model that preceded the code was given the new rule, and new steps: a power cut, a bare quorum just after a call
closes, images put back just before one, and a pull that is cut short. It is not in the repository. Of 10 million schedules each:

| Rules | Lost a write |
|---|---|
| As built, with five, three and seven replicas (21 million entries committed without some whom they seat) | 0, 0 and 0 |
| A quorum of the new roster only | 435 |
| Earlier rosters: only the one known to be committed; only the latest | 3; 3 |
| A pending vacancy unlists its slot | 3 |
| No second ask | 0: the new steps crowd out what shows it |
| With the old mix of steps: no second ask; as built | 11; 0 |

An independent review found no hole, and checked the changed tests.

## Availability

The roster stays full, so those left behind get their votes without a primary. If one of the three is lost for good
meanwhile, the cluster resumes when a copy ends. If one merely restarts, there is another roll call, which all five must answer.

While the entry waits, a replica that dies no longer ends the call, since a new one would await it. One that restarts does,
since only a new call can seat it. A caller that is not ready itself commits the entry and resigns. And as no seat
delays anybody, every answerer with history gets one, and the rule about unlisted disks has gone.

What still waits: when fewer than a quorum of the *listed* disks are current or blank. With three seats and an old image
among them, a current disk that has no seat can't stand in, for the reason in the first point above. Nor does a call
wait for unlisted disks to answer, so one that starts late is not used.

## The simulator's check changed with the rule

It demanded that all whom the entry seats had acknowledged it. It still does of a founding. Of a roll call it now demands a
quorum, and f+1 witnesses in each roster that was truly in force, which it takes from its own committed log and from the frames
that it saw. A fifth of the seeds now end with a power cut and old images that can copy nothing, and must take writes.

## A vacancy that is half replicated: a limit, not a fix

The primary begins to vacate 4, which has been silent for a minute. The entry reaches only 1. Then the primary and 2 fail,
and 4 wakes. 1, 3 and 4 are voters, and elect nobody: 1 has the best log, and in it 4 has no seat (`half-vacated`).

It seemed that P5 could be kept here: the election would count 4 by the earlier roster, and the new view would open by seating it again.
(That was later [shown to lose a write](bugs/known-half-vacated-seat-stalls-three-voters.md).)
But 1 can't tell this state from the one a round trip later, when the vacancy has committed, 4 is no voter, and the same
failures rightly stall. So the gain is a window of one round trip, in a fault that has lasted a minute, and the price is a second
way to count votes and an entry that undoes a possibly committed one. We left it, and the guarantees now say that a voter stops
counting when its vacancy is begun. The script did show a real fault: `status` saw three voters and said nothing. It now
names whom they await.
