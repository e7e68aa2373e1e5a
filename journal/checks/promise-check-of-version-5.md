# The promise check at cluster version 5

**Status: current.**

[The promise check](../../docs/testing.md#the-promise-check) had not run since [e077a522](whole-promise-check.md), and much had been rebuilt.
An independent check first ran a sample of its cases, to find failures while there was time to mend them, and then [the whole check](#the-whole-check).

## A sample of the cases

The sample ran from 88c03a82 to 43d0e079, with one size and one seed of each case. It had eight cores, which other work saturated after the first ten minutes.

| Runs | Result |
|---|---|
| 41 small cases: 36 of the lab and 5 drills | 39 passed, and 2 were inconclusive. They acknowledged 23.8 million writes, lost none, and broke no promise. |
| 8 planted faults | 7 were caught. |
| 40 large cases, with `--small` | 31 passed. None had a stale key, and none lost a write or answered wrongly. |

Five more runs were stopped early to free the machine, and have no verdict. One was `lagging-spare`, which takes over 5 GB of disk.

### The failures

| Run | What happened | Cause and evidence |
|---|---|---|
| `planted/log-is-not-synced` | It broke P5 and not P1, so it counted as missed. The stall recurred in both reproductions. | The case was stale. Its power cut came before any checkpoint, so every log lost the entry that had opened its generation. Each control file still recorded that generation, and the cluster stalled instead of losing writes. |
| `thin-links` | The primary stayed in the far site for a minute, so the step that waits for `settled` never fired. | Starved processors. A primary subtracts twice the jitter from its distance before it looks for a nearer replica. In a reproduction that printed both, the jitter was 4 to 29 ms, on a link of 12 ms. |
| `stock-clients-wipe` | Two calls were refused later than six seconds after the wipe. | Most likely starved processors. The load generator was 2.5 s late at p99, against 20 ms before the wipe, and so sent its calls in bursts. The reason of the refusals was not recorded. |

The planted case now cuts the power after 10 s instead of 1 s, and must still break P1. With seeds 1 to 3 it lost 134 to 253 writes.
The first guess at its cause was wrong: the control file also names the newest log file, but only the offline tools look at that.

**One fault of the product showed, beyond what is promised.** In that stall, no replica knew the generation of its peers' frames, and so none took their beacons.
Each status said that there was no word from the four others, and advised starting them. All five were running and connected.
It takes disks that all lose synced data.

Nine large cases failed with `--small`, which does not suit them:

| Cases | Why |
|---|---|
| `standby`, `standby-site-fire`, `rolling-upgrade` | A step needs a copy that is still running, and the small copy had ended. |
| `promises/calm-after-overload`, `reconnect-storm` | A required target needs the full load. |
| `retry-storm` (two cases), `noisy-neighbour` | Their links shrink to 100 to 400 kbit/s. The first two never got a primary, and the third failed writes. This was not traced further. |
| `hostile/starved-restarts-1g` | A restart took 11 s, which breaks P5. Its 200 flipped bits were more than the parity of tiny index files can mend. Replicas dropped dozens of files in turn, at 0.1 to 0.4 s each. `hostile/starved-restarts` passed at full size, with three replicas. |

### What changed in the check

- **Payments and the archive had no rows.** A drill that broke a rule for holds, cuts, statements, the archive, writers or old readers was only inconclusive. Each now has a row (8f3f62a8).
- **No case of the lab sent transactions, holds or cuts.** `hostile/payments` does, under random faults.
- **A run's `unknown` includes retries that were told "unknown, expired",** while its phases leave those out. The report now counts them as `expired_retries` (ae3d5a87).
  The total is unchanged, since two required targets depend on it.
- **The cache of preloads** is bounded at 8 GB instead of 30, because the last whole check filled its disk (3faaaee5).
- **Each run prints the cores that it used** (3ea44fe6). Before the machine was saturated, hostile runs used 3.4 to 4.2 of the 4 that they book, so the bookings stay.

## The whole check

It ran once, in parts, on 32 cores. The first two parts shared them with the whole CI, at load averages of 140 to 400.

| Part | Commit | Runs | Result |
|---|---|---|---|
| Drills, the Go client and planted faults | 1b51d440 | 50 | 38 passed, and all 8 planted faults were caught. One broke P4, and 3 were inconclusive. |
| Small scenarios | 9281f22e, whose product is the same | 111 | 108 passed, 2 broke a promise of progress, and 1 was inconclusive. |
| Large scenarios, first 28 of 64 | bf46cfb3 | 28 | 27 passed, and 1 broke `space`. Three more were stopped to free the machine for CI. |
| Large scenarios, 33 more | 5ce0c8db, with the last product code | 33 | All passed. |

**Of the 225 runs, 222 ended.** The 214 that plant no fault acknowledged 519 million writes, and none was found lost. Of those runs, 206 passed.
There was no time for `standby-site-fire`, `membership` with seed 3, or `hostile/starved-restarts-1g`.

**No one commit had the whole check.** The product changed twice while it ran: in flow control at bf46cfb3, and in the order of election at 34d7b71a.

The six cases that are marked as open for slow restarts all passed. Their cause is not fixed, so the marks stay.

Ten runs passed but missed a target that is not required, which the check does not judge. These misses were not traced, and most runs shared the machine. The widest:

| Run | Figure | Target |
|---|---|---|
| `overload` | 441,000 commits a second | 807,000 |
| `rolling-upgrade` | A gap of 1,383 ms | 100 ms |
| `hostile/crowd` | 7,715 writes refused or unknown | None |
| `hostile/full-disks` | 3,175, for the target that reads go on | None |
| `worst-restart` | 5.7 s to a primary | 3 s |

### The eight runs that did not pass

| Run | What happened | Cause and evidence |
|---|---|---|
| `hostile/chaos`, three replicas, seed 2 | It broke P5 and `P5-rebuild`: the cluster never restarted. | [The product waits on purpose](#a-snapshot-from-before-a-wipe). |
| `promises/go-client`, five replicas, seed 2 | It broke P4: two calls were answered while at most two replicas ran. | [The checker was wrong](#a-quorum-that-ran-in-turn). |
| `promises/go-client` with seeds 1 and 3, and `go-client-short-history`, all with seven replicas | A step found no untouched replica to pause. | The scenario was wrong. The step now pauses any running replica (9281f22e). An independent review accepted that, and the three runs then passed. |
| `hostile/flood`, three replicas | It broke `available` and `spares`: no write got a receipt for 8.8 s, although the log grew. | Most likely starved processors. The generator was 1.4 s late at p99, and its calls give up 300 ms after they are due. For nine seconds, no call waited even 200 ms. With five and seven replicas it was under 0.5 s late, and the case passed. |
| `hostile/barely-enough-disk` | The replica with the small disk did not serve while another program had filled every disk. It returned once there was space. | Its execution was 8 s behind, and the scenario gives it 3 s to shed history and make a ballast. Its disk was still `full` a second before the fault. The lag is most likely from starved processors, but was not profiled. |
| `site-fire` | It broke `space`: for about 15 s, writes whose ids were not UUIDv7 were refused for want of space. | The machine's disk really was short. Three cases with gigabytes of history shared about 60 GB, and the replicas logged as little as 1.1 GB free. The check's page asks for 80 GB. |

### A snapshot from before a wipe

Replica 0 was wiped, and regained its vote with a new disk id. Replica 1 was then killed. While it restarted, replica 0 was put back on a snapshot from before the wipe.
One voter was left, so the cluster needed a cold start, and [a cold start waits while a member runs on a disk that was replaced](../../docs/guarantees.md#what-enough-replicas-means).
It waited for the five minutes that the lab allows. Every status named the replica and the remedy.

That wait keeps a replaced machine from forking the log, and this stall is its cost. It takes only one old snapshot and one restart among three replicas, and the same case passed at e077a522.
No answer was wrong. No replica gave a final log, so the writes of the last moments were not verified.
The lab's random faults and its checker were left as they are, since excusing the wait would make them less strict.

### A quorum that ran in turn

The lab pauses each replica while it takes a snapshot, and five pauses overlapped. The two calls were sent at 29 and 34 ms past a second. The primary and one voter ran until 41 and 49 ms.
A second voter ran from 63 ms, the primary again from 96 ms, and the answers came at 110 ms. So three of five voters ran during each call, though never together.

The rule now asks whether the voters that ran at any time during a call make a quorum (0486c453). An independent review accepted that. The run was not repeated: its recording passes the new rule.
