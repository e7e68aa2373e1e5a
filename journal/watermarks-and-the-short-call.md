# A watermark exposes old images, and a cold start may then go on with a quorum

**Status: current.** Built in `beed488` and `5ebb6f2`. [The protocol](../docs/protocol.md#the-watermark-and-the-short-call) gives the rules, and
[the guarantees](../docs/guarantees.md#old-images-and-the-watermark) give the limits. [A later entry](four-disks-restart-by-themselves.md) changes the default.

## The problem

An independent review found two faults in [the roll call](cold-start-by-roll-call.md).

- **It is too strict.** After a power cut, one machine that never returns keeps four intact replicas idle until an operator supplies a blank fifth. etcd and TigerBeetle would resume.
  The strictness also bought less than it seemed to. The runbook told the operator to start that blank replica, and the operator knows no more about old images than the cluster does.
- **It is not strict enough.** If three disks are put back from old images, all five answer, and the cluster goes on without acknowledged writes. Nobody can tell.

Both have one cause: a disk cannot know that it has gone back. A call is safe exactly when the silent slots and the forgetful disks together number at most f, and the caller cannot count the second kind.

## The options

| Option | Result |
|---|---|
| Go on with any three disks | Loses writes with one old image and two slow machines. The model finds it in 13 steps (`cold-no-marks-five`). |
| Sync a counter on another device before every acknowledgement | Exact, but puts a second, serial sync into every commit. Not built. |
| Compare inode numbers or file-system ids | Misses block snapshots, and flags an honest move to a larger disk. Not built. |
| **A watermark on another device, written about once a second** | Catches any restore of the data disk, except from its last second. Misses a machine that is restored whole. **Built.** |

A watermark can be fooled, so going on without a silent replica has a corner in which it loses writes. We stall rather than guess, so `cold_start_wait` is "forever" by default. `ledgerlog resume`
makes the same call at an operator's word. The watermark alone only adds safety.

## Where we departed from the review's design

- **The wait is for each slot.** The review timed only how long a vouched quorum had been present. A holder that answered for 59 s and then restarted would have been left out at second 60.
  A call could also have closed on the first three answers, just ahead of a fourth. Now a call awaits every listed slot that has answered within the wait.
- **The first vote waits until the watermark is past what the disk held at the start,** and not until it covers the seat's entry. A roll call's caller learns that its seat has committed in the very step
  in which it must vote or resign, so the review's rule would have cost every cold start an election. The call's view is enough to expose any earlier image. A disk that is not vouched for does not wait.
- **A blank disk takes its watermark's view too.** Otherwise it could vote in a lower view, lose power before its first watermark, and be taken for an old image although it had forgotten nothing.
- **A seat's disk id is drawn whenever a process starts unvouched,** and is stored only with the flag that says "vouched". So it needs no write of its own. It can only remove trust, so the model needs no change.
  It narrows the case of a replaced machine that returns, but does not close it: the caller's log may be older than the replacement.

## What failed

- The first version kept the watermark's file open. A simulator seed deleted the file under a running replica, which went on writing to it and reporting "vouched". After the power cut the disk
  was unvouched, and the short cold start never came. The file is now opened for each write, and made again if it is missing.
- We considered recording the whole durable log, and not only its committed part, to catch more images. But a follower's uncommitted entries can be replaced by ones that compare as worse, so an honest disk
  could fall short. A false alarm turns a sound disk into a blank one, which costs safety. The simulator checks that no honest disk is ever found to have gone back.

## Evidence

- The model's runs `cold-*` hold, or fail as they should. All but the largest are in `spec/suite quick`.
- Each of 19 mutants of these rules, in `internal/testing/mutants/coldstart.go`, is caught by a simulator script.
- Two thirds of the simulator's seeds have watermarks, and half of those have a wait of between a tenth of an election timeout and four.
- The scenarios `cold-start-short` and `three-old-images` run it on real processes. With a wait of 5 s, the first primary came 5.9 s after the three replicas were started (at the small size).

The cost is one open, two 4 KiB writes and one sync a second, on a lane of its own.
