# The second check of the promises

**Status: superseded.** [The third check](third-promise-check.md) followed it. History
[no longer ages during an outage](../date-entries-by-a-quorum-of-clocks.md).

**Older words on this page,** and what they mean:

- the *exchange*: the batch stream
- *rot*: corruption
- a *twin*: a second process with the same replica's certificate

---

After the last change to the code, someone who wrote none of it, and had no part in [the first check](first-promise-check.md),
listed the promises afresh, recorded clients under load and faults, and held the record against each. The commit
is **6befd42**. A rehearsal ran on 2410d8e, which has the same code.

**No run lost an acknowledged write or gave a wrong answer. P5's time limit was broken in two ways, and both are
open:** a restart by roll call waits for the stalest disk, and a replica on a saturated machine does not catch up.

They were taken up later, in [the roll call](../roll-call-commits-on-joint-quorums.md) and [the crowd](../client-backpressure-and-catch-up-throttle.md), and [the third check](third-promise-check.md) repeated both.

## What was run

| At 6befd42 | Runs | Passed | Acknowledged | Lost |
|---|---|---|---|---|
| The lab, on eight-core machines: 25 runs with three replicas, 36 with five, 18 with seven | 79 | 78 | 155,994,348 | 0 |
| Five separate machines in three sites, at 120,000 transfers a second | 2 | 1 | 49,796,234 | 0 |

The rehearsal added 75 lab runs, and one schedule on separate machines that passed: 204 million more writes, none lost.

**The lab** ran everything in `scenarios/hostile/`, with old seeds and new; `amnesia`, `chaos`, `power-cut`, `zombie`,
`rolling-wipe`, `second-failure`, `rolling-restart`, `failover-deaf`, `failover-stall` and `thin-links` at their full
load; and `site-fire` with 2 GB in place of 4. The scripted hostile scenarios count to five, so for three and seven
replicas their counts were rewritten. At three, `hostile/rebuilds` has no rotten donor, which would be one forgetful disk too many.

**The separate machines** were like [those of the first check](separate-machines.md), but all clients were on one further machine.

1. That page's schedule: partitions, power cuts, a freeze and a destroyed machine. This time the new machine's rebuild
   had ended before the last power cut, and SIGTERM to one site was added.
2. Packets lost, repeated and reordered. A power cut of all five, during which two disks were put back from old images.
   Two disks wiped, and a third machine's power cut during their rebuilds. Then the power of two others.

**A second client, with a checker of its own,** used a second cluster on the same five machines, through the same faults.
That cluster kept history for 40 s. The client made 554,000 calls with stock gRPC, JSON and gRPC-Web, each to a replica
drawn at random, and a tenth of them with a deadline of 10 ms or less. It also sent wrong credentials, and garbage. Its
checker replays the log with its own model; on a deliberately falsified record, ten of its rules fired. It was
written for this check, and is not in the repository.

## The promises

They come from the README, and from [guarantees](../../docs/guarantees.md), [runbooks](../../docs/runbooks.md),
[api](../../docs/api.md), [protocol](../../docs/protocol.md) and [rebuild](../../docs/rebuild.md). Counts are of 6befd42 alone.

| Promise | Covered | Result |
|---|---|---|
| P1. A receipt keeps its position, outcome and time, through any crashes, pauses and partitions, while at most f disks have forgotten. | 206 million receipts, against 391 final logs | Kept |
| Any number of disks may be lost one after another. | `rolling-wipe`; 226 wipes in all | Kept |
| P2. One order. A balance or look-up reflects every earlier acknowledgement. | 1.5 billion records read; 23 million reads | Kept |
| A retained id moves money once, through any replica and protocol. Another body is a conflict. | Every operation. The second client got 102,524 duplicates and 20,687 conflicts. | Kept |
| "Refused" means that this attempt committed nothing. An unknown write may be sent again. | Every position had a call that explains it. The second client had 26,439 calls refused, and 86,805 with no known outcome. | Kept |
| Outcomes follow the documented order, and a batch keeps its order. | Every operation was replayed. The second client met all nine outcomes. | Kept |
| A tail has no gaps, shows only what is committed, and resumes at any replica. | 7.6 million pages; 2,529 `Tail` calls | Kept |
| Only retention removes history, and an expired position is an error. | 438 expiries in the lab; 9,439 by the second client | Kept |
| Retention by age is a floor. After it, an id is new again. | 36,215 ids ran again, the youngest after 40.5 s of 40. 17,393 look-ups found nothing, none early. | Kept |
| P3. No vote or acknowledgement before recovery ends. A view has one primary. | 27 million calls that would have needed a recovering replica | Kept |
| P4. With no quorum, writes are refused or delayed. Old images and stragglers stall. | 8.0 million calls; `amnesia`, `hostile/blackouts` | Kept |
| Rot is not served. A full or hung disk loses nothing. Twins and late messages do no harm. | `hostile/bad-disks`, `zombie`, `chaos` | Kept |
| A role allows only its calls. Only replicas may use the peer port. | 158,878 calls with no certificate, no TLS, another authority's, an expired one, a replica's, or too low a role; 23,331 hellos on the peer port | None succeeded, and none was in the log |
| An invalid request commits nothing, even in a batch. Garbage harms nobody. | 16,590 invalid writes; 140,000 mangled bodies, frames and raw connections, on both ports | No crash. Those that were still valid ran by the rules. |
| On SIGTERM a primary hands over. It holds office over a long round trip. | `rolling-restart`; `hostile/far-quorum` at 200 and 300 ms, with no change of view | Kept |
| P5. Writes resume within ten seconds of health, with no operator. | 460 healthy periods | **One was late** |
| P5. Every replica regains its vote, with no operator. | Every run | **One not while the load lasted** |

The failure that the first check left open, `hostile/chaos` with three replicas and seed 6, passed in the rehearsal
and in the check. Its longest gap was 4.0 s both times.

## Failures

**A roll call waits for the stalest disk. Open.** In the second schedule, all five lost power, and two came back from
images that were 36 s, or 4.3 million transfers, old. The roll call began within two seconds, and then took nine more.
The first write was acknowledged just over 10 s after the start. A roll call seats every listed disk that has history,
and commits only when all of them hold everything, so three current disks waited while two copied. That is how
[the protocol](../../docs/protocol.md#the-roll-call) is written, and it resumed by itself. But the wait must grow with the
image's age, up to a whole rebuild, where a blank disk would not have been awaited. The lab's images are only seconds
old, on a small ledger. The run was not repeated. (The protocol [has since changed](../roll-call-commits-on-joint-quorums.md).)

**`hostile/crowd` fails on eight cores, in the rehearsal and in the check. [Since mended](../client-backpressure-and-catch-up-throttle.md).** Five replicas, the links and 40,000
TLS clients shared the machine, which managed only 25,000 to 37,000 of the 120,000 transfers a second before any fault.
After the primary's freeze that fell to a few hundred, and stayed there. The restarted replica then pulled the log
no faster than it grew, and had no vote after three minutes. It voted once the load stopped. Why it got only a quarter
of a core, when the others got over 0.6, was not established. The scenario has [passed on 32 cores](../packed-batches-on-upgraded-connections.md).

In the rehearsal, the same crowd was also run from four machines against five separate four-core replicas. That did
not collapse, and kept every promise. But it was beyond comfort: a tenth of the calls were refused, p99 was the 10 s
deadline, there were two changes of view with no fault behind them, and the killed replica took 31 s to vote.

Six more runs of the rehearsal failed, through the check's own mistakes. Someone else reviewed the replacements for the first five.

- Four were scripted scenarios that waited for five voters, in a cluster of three or seven. A fifth of that kind was cut short, and isn't counted.
- `hostile/blackouts` with `retain_age` of 4 s has an outage of 8 s. The first entry after it expired records that no
  reader had seen, so the checker could not finish its replay. That is retention as designed, and the guarantees now warn
  of it. The replacement keeps 12 s.
- `site-fire` at 4 GB filled the machine's disk. The replicas stopped and said why.

Of the targets for speed, which are not promises, `site-fire` at 2 GB missed its p99 in two sites.

## Not checked

- More than f forgetful disks; the runbook for three lost disks; `ledgerlog verify`; the command line's exit codes;
  founding that is interrupted; the wrong log or slot; renewing a certificate. They rest on the repository's own tests.
- Clocks that jump, which the first check tried, and what that does to retention by age.
- A hostile holder of a replica's key, which is outside the promise; and clients that set out to exhaust memory.
- More than 4 GB of history, runs longer than five minutes, upgrades, and disks that lie about a sync.
- The second client sent `Exchange` only its hostile calls. Sound ones came from the Go client, and none from gRPC's form of the stream.
- `ledgerlab check` judges expiry by age against the end of the run, with ten seconds of slack. The exact result
  above is the second client's. No history was small enough for Porcupine.
