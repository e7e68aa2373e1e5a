# An audit of the documents for promises that the fixes weakened

**Status: current.**

A weaker promise is not a fix. So an independent check read every change to the README, `docs/` and `deploy/` between bb8dd17 and e077a52, and compared it with
[the list of promises](list-of-promises.md), whose ids this page uses. The check only read: it ran none of the cases below.

No promise about lost writes or wrong answers was weakened. P1, P2, the duplicate window and the answers of a replica with corrupt memory all promise more than they did.
Some promises about availability had become narrower.

## Known bugs that had been written as rules

Each promise has its old wording again, and the exception beside it is called a known bug.

| Promise | What the documents had come to say | The known bug |
|---|---|---|
| A2, A3, M3: a restart awaits only the replicas that had seats, and never a standby. | A restart "also needs all but two of the cluster's machines". | [Three silent machines block a restart.](../bugs/protocol-silent-standbys-block-a-short-cold-start.md) |
| C4: three vouched disks resume after `cold_start_wait`. | "At most two machines may be silent." | The same. |
| W10: an attempt that was sent within the window is harmless. | Callers behind a proxy "must set `after`", with no word of a bug. | [A late single call pays twice.](../bugs/client-late-single-call-pays-twice.md) |

The guarantees also said that only one bug of status remained, where [there is a second](../bugs/stall-answers-wait-for-a-follower-that-never-catches-up.md).
Their table of P1 to P5 did not lead to the known issues, and the page on flow control named few of the stalls. Each now does.

## Narrower promises that have no marked test

None loses a write. Each is the cost or the remainder of a fix, and the documents state it beside the promise. But each is less than the documents promised at bb8dd17.

| Promise | What holds now | Why |
|---|---|---|
| S2: status may take two seconds to show that a follower is slow. | A thin link between followers takes four seconds to show, or 30 s while an end of it is behind. A path that drops full packets takes 12 s, and one that drops only jumbo frames never shows. | At bb8dd17 status [did not test those links at all](../bugs/stall-spare-ignores-links-between-followers.md). Faster tests would take more of each link. The cases of large packets have since got a marked test, and are among the known issues. |
| A14: writes slow to the pace of the spare, "however slow". | Not for a follower whose link carries under 1.3 Mbit/s. Status does not count that follower. | [Such a follower could not carry a failover](../bugs/known-status-overstates-spares-on-thin-links.md), so writes were slowed in vain. |
| A4, A5: `max_follower_lag` is the one exception to full throughput, and one slow replica sets no pace. | One slow follower sets the pace while a member is away. A follower that was paused during an overload can slow writes to a quarter, even in a cluster of three. | Otherwise the next failure stops writes for long, [with a member away](../bugs/stall-last-spare-falls-behind-without-bound.md) and [after a pause](../bugs/stall-follower-of-three-lags-after-a-pause.md). |
| W15: the Go client fails over in the times that the API's page lists. | After a refusal or a late response, a frozen replica can cost a busy client 2.3 s, where it cost 0.1 s. | Quick failovers [turned an overload into a storm of dials](../bugs/stall-go-clients-turn-overload-into-a-dial-storm.md). |
| U1: any replica may go back until `upgrade finalize`. | The first release takes a disk that has discarded its state for a blank one. It also changes members without asking for `--allow-old-disks`. | [A full replica now discards its state](../bugs/known-full-replica-never-votes-again.md), in a way that the first release cannot read. |
| A3: a replica that is silent for `vacate` loses its seat. | It can take a tenth longer. | [Short silences are not passed on](../bugs/default-new-primary-restarts-vacate.md) to a new primary. At bb8dd17 none was. |
| D10: a file that a replica cannot open stops it. | Only a file that it must read or write. | [A later check](power-cuts-and-io-errors.md) found that other opens do not. To stop for those would protect nothing. |
| W16: a command exits with 2 only if the ledger declined. | A container's first process also does so if it crashes. | Such a process [cannot be ended by its own signal](../bugs/client-crashed-command-looks-declined.md). |

Two more changes narrow a promise so as to keep P1. `cold_start_wait` is ignored without `--allow-old-disks` (C4), which [the page on upgrades](../../docs/upgrades.md) now warns of.
And `resume` counts no disk that was replaced (C5). Both belong to [the defence against old machines](../old-machines.md).

## Changes that looked weaker, and are not

- **A standby is a member once its promotion is appended.** The page on membership already said at bb8dd17 that the entry takes effect when it is appended, and that quorums are joint from then on.
  The sentence "a standby's crash never counts" has its old wording again.
- **The grace of the duplicate window is at least a second, from cluster version 3.** That only keeps more history, and W9 promises a minimum. The window itself is unchanged.
- **A trial can load a link that is already full,** if [its links jitter](../bugs/stall-jitter-fails-every-pilot.md). That it never does was an aim of the design, and not a promise at bb8dd17, when trials had no pilots.
  The glossary claimed it, and no longer does. The promises at stake are A5 and A7, which `TestTrialsSpareAFloodedLinkThatJitters` tests under jitter.
- **A suspended client's call may have a shorter window.** Its attempt is then sent outside the window, which W10 never covered. One call still takes effect at most once (W14).

## The README and the tutorial

On a fresh clone of e077a52, `go run ./cmd/ledgerlog dev` started a cluster, and every command of the README and the tutorial gave the output that is shown.
The tutorial's last part ran at 3,000 transfers a second for 80 s, instead of 20,000 for three minutes. The tutorial did not say that it needs a new cluster after the README's commands, and now does.
