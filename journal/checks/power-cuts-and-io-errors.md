# The promises at a03a63f2, with power cuts that lose unsynced data

**Status: current.**

An independent check ran these at a03a63f2, with each replica as a process of its own, on a busy machine: load averages of 150 to 210 were seen, on 32 processors. No failed run was repeated to make it pass.

**The result.** Only known bugs lost a write or paid twice. Two small faults are new: `verify` can fail on a sound directory, and a failed open does not always stop a replica.

## The outside checker

| Runs | Episodes | Faults | Writes acknowledged | Reads | Rules that failed |
|---|---|---|---|---|---|
| `-every`, seeds 10201 to 10206 | 398 | 1,668 | 818,261 | 501,206 | `standby-awaited`, once, in 10205 |
| `-every -seed 10207`, and `-earlier` with a build of bb8dd17 | 66 | 327 | 242,443 | 141,890 | None |
| `-every -seed 10217 -only images-before-shrink` | 1 | 8 | 3,926 | 2,171 | `lost-write`, 240 times, and nine more |
| The first checker, seeds 10211 to 10213, with `LEDGERLOG_ALLOW_OLD_DISKS=1` | 81 | 376 | 221,595 | 144,362 | None |

Together they played every episode. Porcupine left two groups undecided. In seed 10205, two members and a standby stayed down after a power cut, and writes resumed half a second after the standby was started:
that is [three silent machines](../bugs/protocol-silent-standbys-block-a-short-cold-start.md). Seed 10217 showed [the old fork](../bugs/protocol-a-quorum-of-old-disks-forks.md), and [the halt that follows](../bugs/stall-second-cluster-halts-the-real-one.md).

## A checker for what that one does not see

It gave each replica a FUSE disk that drops or tears what was not synced, and a clock that could be wrong. Twelve runs, with 3, 5 and 7 members, had 457 episodes, 530,454 acknowledged writes and 54,966 reads.
They cut the power 367 times, 322 of them to every machine. Writes always resumed within 3 s. As a control, disks that ignored the log's syncs lost writes, and the checker said so. Short scripts tested the rest.

## Where the verdicts differ from the list of promises

- **D2 is broken in two more ways.** `verify` failed after 9 of 294 power cuts, though each replica then restarted and nothing was lost. Seven had torn a write of several entries. Two fell between the writes of the hard state's two copies.
  A plain SIGKILL there does the same, in 4 trials of 4, and in none of 4 just before or after. [That case has since been fixed.](../bugs/promise-verify-fails-after-a-kill.md)
- **D10 had never been tested.** All 52 failed writes and syncs stopped the replica. Its last sentence is broken, harmlessly: 4 of 9 failed opens did not. By reading, those opens only delete a file, or check that it exists.
  To stop for those would protect nothing, so we corrected the sentence in the guarantees, and not the code.
- **Kept, and now tested from outside:** D3 (the power cuts, on modelled disks); D1 (39 unreadable sectors); W7, W11 and W18 (every outcome); W9 (`retain_size`, and `retain_age` while all clocks jumped);
  W12 and W13 (47 episodes of wrong clocks; with a minority wrong, no receipt was over 98 ms ahead); M11 (664 changes of settings); X1 and X3 (13,439 forbidden calls, and 14,281 with revoked certificates);
  R3 (a tail's median delay was 64 to 83 ms); and C8 (37 salvages that were killed and run again). gRPC-Web gave 53,635 answers.
  One script each also found nothing against A12, D5 with `set retention`, D11, M10 with no quorum, S5, X4, X7, X8's renewal, and the names of S6's metrics.
- **Still broken, and shown again by scripts:** B15 (a late copy without `after` paid twice, and one with it was refused), M3 and A2 (three dead standbys), C7 (`init` beside unseen survivors) and C9 (peers that answer late).

**Not tested here:** B11, B12, A7, A8, the goodput of A5, D4, D9, X5, X6, O1, the alerts of S6, the peer port's half of X2, and replacing the authority in X8.
Most known stalls on thin links and slow processors had no run of their own, so their verdicts stand.
