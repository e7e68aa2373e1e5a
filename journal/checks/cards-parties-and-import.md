# Cards, parties, import, and the changes from 02cad75c to 29977673

**Status: current.**

An independent check on real processes, on a machine whose load average was between 40 and 210. At 29977673 it found no lost write, no id that ran twice,
no wrong answer and no leak between parties. It found each of the last two at earlier commits. Some promises of availability are broken: see [the verdicts](#verdicts).

## What was found

| Find | At | Now |
|---|---|---|
| **A party could read any balance.** With no funds, it paid an amount near 2^63, and bisected `OVERFLOW` against `INSUFFICIENT_FUNDS` in 62 calls. Holds, sweeps and adjustments did as well. | 849d9a05 | Fixed by 19078001, and for unlimited overdrafts by b884d425 |
| **A final receipt changed in a replay.** A party's adjustment of another's ended hold got `UNKNOWN_HOLD`, unless its group of entries also had a party's resolve of that hold. A restart regrouped the entries. | 7b3e8d4d | Fixed by 0af3a807, and tested by 333e38e2 |
| Through a front, `GetHold` called an archived hold absent, for every role but a party. | 7b3e8d4d | Fixed by 865678ff |
| `import` passed over columns such as `Currency Code`, `balance` and `status`. An open quotation mark hid the next payment. | 3553fe90 | Fixed by b884d425 |
| A front refused calls that had 0.85 s left, because a replica had refused one that had 2 ms. | 02cad75c | Fixed by 943a6856 |
| After `fronts remove`, 7 of 8 Go clients failed a payment, and the front stayed ready. | 02cad75c | Fixed by 6ba48aed |
| **One saturated front loses goodput** if its clients have no other, and repeat `UNAVAILABLE` every 10 ms. A front of one thread that carried 40,000 transfers a second carried 27,000 of 80,000, and 9,000 of 130,000. Nearly all others timed out. A modest certificate lost no call, and service was normal at once afterwards. Each is one run of the thin gRPC client. | d5a1dadf | Open |
| **A follower behind a thin link from the primary holds reads** past a deadline of 1 s: see [below](#why-served-failed). | Both ends | Open |
| The promise check did not build `rebind`, so each drill with an old image ended in an error. The lab's checker took another client's newer declines for violations. The outside checker lost track of a replaced disk that was put back twice. | | Fixed |

## What was run at 29977673

The *recorder* is a new one, in Python, and is not in the repository. It sends every kind of operation and every paged read as JSON, as three parties, a writer, a reader and an admin, to replicas and two fronts.
Its model was written from the schema's comments and the manual, and also computes each cut's digest from the manual's encoding. Accounts change owners meanwhile.
It found the second and third rows above, so it can fail.

| Run | Faults | Result |
|---|---|---|
| Recorder, with retention, an archive and a restore | 5 of all processes at once, 7 of wipes, 10 kills and pauses, 9 at fronts | 45,672 receipts, 26,231 calls and 62 digests were right |
| A party against another's accounts and ids, directly and through a front | Ids with colliding keys, also after expiry; pages of others; filters; old readers; tails across an assignment; every admin call; 2,000 forged packed writes | Nothing moved or showed |
| Rolling upgrade from 862f73da at version 6, under a Go client of each release | A rollback, two wipes among mixed builds, finalising, another wipe | None of about 180,000 writes failed. The longest gaps were 201 and 140 ms. |
| `blackbox/run -seed 91001 -fronts -archive` | 185 | Passed, 98,450 writes |
| `-seed 91002 -retain 30s -archive -earlier`, from 862f73da | 125 | Passed, 168,690 |
| `-seed 91003 -fronts -dated-ids -retain 30s`, eleven drills twice | 66 | Passed, 154,492. Porcupine left 362 of 1,850 groups undecided. |
| `-seed 91006` | 110 | Passed, 101,532 |
| `-seed 71010 -fronts -only thin-to-two,thin-tangle` | 151 | **Failed `served`** in 2 of 21 episodes, and kept every other rule |
| Lab: `promises/power-cuts`, seed 91011, with segments of 17 MiB that expire | 27 power cuts that drop or tear unsynced writes | Passed, 190,707 |
| Lab: `hostile/cards` and `fronts-faults`, seeds 91012 and 91013, at 3,000 writes a second | Theirs | Passed, 375,271 and 88,667 |
| The promise check, only `amnesia-small`, `bad-memory`, `wrong-clocks`, `black-box/fronts` and `black-box/archive`, with their fixed seeds | Theirs | All five passed. Three planted faults were caught, one of them only once `rebind` was built. |
| `import` of 600,000 payments | A late duplicate, SIGINT, SIGKILL, a wipe, expiry | Balances, past balances and retries were right |

At earlier commits, the recorder checked about 150,000 more receipts. A hundred odd files were imported, 47 malformed adjustments and guards were sent, and records of the largest size were read in every way.
`fronts-noisy-neighbour-faults` met its targets at 6fc85bf4, on 18 cores of its own. Of seven other random runs of the outside checker, four passed.
One failed because its model and its client were then of different versions. Seed 83032 met [the wait for a replaced disk](../bugs/stall-snapshot-from-before-a-wipe.md), and 83054 [the wait for silent standbys](../bugs/protocol-silent-standbys-block-a-short-cold-start.md).

## Verdicts

| Promise | Verdict |
|---|---|
| An acknowledged write is durable and its receipt final, through kills, wipes, old images and power cuts | Kept |
| One order, and reads reflect all earlier acknowledged writes, also through fronts that fail | Kept |
| An id runs at most once. A refusal committed nothing. | Kept |
| A forgetful replica completes no quorum. Wrong clocks and flipped bits give no wrong answer. | Kept |
| An upgrade from 862f73da stops no writes and can be rolled back. Version 6 refuses the new kinds. | Kept |
| A restore has the same records, holds, remainders and owners | Kept |
| An adjustment is atomic. A capture or release within the remainder never fails, and none exceeds it. A hold ends once. | Kept |
| Conditions test the state just before, the first false one is named, and a sweep moves what the manual says | Kept |
| Statements, activity, lists, `GetHold` and digests are exact, also from the archive. A hold's ending has its reference. | Kept |
| An old reader gets an error at a new kind. Malformed input commits nothing. | Kept |
| Only an admin's cut evicts an admin's cut. `cut verify` falls back on the archive. | Kept |
| A party debits and reads only its own accounts, and sees only its own legs | Kept |
| No party can use up another's ids, or find one by asking | Kept. A party does see the id and memo of a record that touches its accounts. |
| `import` keeps dates and ids, names the first bad line, and leaves nothing half made | Kept |
| Discovery, draining, `fronts remove`, a revoked front, and fair shares through fronts | Kept, at earlier commits |
| A saturated front refuses quickly, and goodput stays above 80% | **Broken** at a lone front |
| All calls are served within 5 s beside thin links | **Broken** |
| Writes resume with no operator | **Broken** by the two open bugs of cold starts, at earlier commits. Otherwise kept. |
| The rest of the promise check; `blackbox/run -every`; parties under `retain-ids` or power cuts that drop writes; a party's share of holds; what timing shows a party; a stolen front's key; real object stores beyond the finds below; any speed | Not tested |

## Why `served` failed

[The last check](executor-searches-and-fronts.md#failures) kept no record of its failure. Its seed, with only the two episodes of thin links, failed 3 of 19 episodes at 02cad75c, in two ways.

- **At fronts, twice.** A front had one limit for all calls with under 900 ms left, and the checker also sends calls with a few milliseconds. The refused calls had a deadline of 1 s, and took 0.14 and 0.19 s, so a starved client had probably sent them late.
  On an idle cluster, a front refused 28 of 1,135 calls that had 0.85 s, and a replica none. No front failed the rule after the fix.
- **At a follower, once, and again at 29977673.** The primary's link to that follower carried 250 kB/s. The primary still had a quorum and a spare, so it stayed, although four other members had good links.
  The follower lagged for nine seconds. It refused some writes, and held reads past their deadline. The median call took 50 ms, so starvation was not the cause.

At 29977673 a replica also refused one batch, in an episode in which a step took 234 ms on starved processors.

## A first payment by the manual

By the manual alone, a first payment worked from Python, with conda-forge's grpcio, and from Java, with Debian's libraries. PyPI and Maven Central were not tried.
a0a4b925 mends three stumbles: a newer `protoc` on the path, an exception that the page did not name, and the directory to work in.

Seven of the nine reproductions of faults with outside systems exit with 0 unchanged. The two that restore cannot run unchanged, because `restore` now demands `--replaces`. With that flag they exit with 0.
The one for load balancers only searches the manual, so `clients.names` was tried too, and curl accepted the name.

## Changed tests

No test and no mutant was deleted. f36e9e0f makes six of the seven that the last check accepted strict again.

| Test | Now |
|---|---|
| `TestAWriteThatIsCorruptedInTheFrontNeverCommits` | It demands `NOT_READY` again, and passed 250 runs of 250. |
| `TestNoClassIsThrottledWithoutOverload` | No job may wait at all, but a heavy job for another. |
| `TestEveryFlippedBitOfAnAccountIsFoundByItsFirstUse` | A flip that goes unnoticed must leave the decision as it was. |
| The simulator's bundles | A bundle travels whole unless a rule takes one of its messages. |
| `served` at the harmed front | That front rests after every eighth fault, and must serve five seconds later. |
| The load's wait to connect | A minute again, for each 40,000 connections. |
| `TestBusyTimeDuringAnUrgentThinning…` | **Unchanged.** The old rule was reversed on purpose for a thinning that is on schedule, and each side has an exact test. |

| Change | Verdict |
|---|---|
| `TestOnlyRefusalsThatGoOnAreOverload`, `TestShorteningNeverNamesTheWrongAccount` | As strict. The first has the same table and one more assertion. The second has the same bounds, through the encoding. |
| 3622f245, a steady queue | Safe: it only withholds a handover. One seed set its 2 ms. |
| 8eb16c05, thinning before a checkpoint | Safe: a checkpoint waits only while the thinning may run. Only a seed tests it. |
| The oracle of a batch's order, 7b3e8d4d | Accepted. It excuses only two duplicates, of which the first was seen to be in doubt. |
| The simulator's count of expiries; the outside checker's verb for archived holds; `-short` in two models; the fronts' `keepBusy` | As strict. Only the race detector's step runs the short models. |
| The lab's witnesses skip the legs of adjusted holds | Accepted. That load is new, and digests cover those legs. |
| `TestTheLargestTransactionFitsItsBounds` | It no longer meets the bound on a record exactly. The largest adjustments were tried on a cluster instead. |
| `fronts-starved`, and the test of shedding | **Looser** than when they were written, after 02cad75c. The scenario judges from 6 s and not 3, and the test no longer checks the order of frames. Both follow a design that sheds later. |
| `fronts-noisy-neighbour-faults` | Its limit of 1,200 ms was set after a run took 799, so it shows little. Its demand that nothing is lost stands, and the scenario without faults keeps 600 ms. |

## After this check

84d0bbd7 has a front refuse a write that its own memory has corrupted. A second independent check read that change and found it right, but no recorded run has followed it.
It also read this check's own changes to tests. The rest that a harmed front gets after every eighth fault leaves about a third fewer faults at fronts in a run, and the load's time to connect now grows with its connections. Both are looser.
