# Generations tell branches apart, and one limit stays

**Status: current.** [The specification](../spec/README.md) describes today's models. Names such as `boundary-five` are lines of [`runs.txt`](../spec/runs.txt).

## The problem

Votes live only in memory, so a log can fork only at a cold start. Until 21020fdc we found forks by eras, rivals, proofs and a file of cold starts: about 1,400 lines, in which each patch had brought a new bug.
The model could not help, because it stopped at the first lost write. We wanted a few rules, and a model that goes on after the fork.

A first design had R1 (a replaced disk does not answer for its slot) and G1 to G4 (generations). Its model had three fixed members, no blank disks, no salvage and no upgrade. We repeated its runs of those rules, except the two largest, with the same results. Then we extended it.

## Holes in the first design

Most were found by reading the rules against one more case, and then confirmed by a mutant. The mutant is the rule as first written, or as first coded.

| First rule | What went wrong | Today's rule | Mutant |
|---|---|---|---|
| In a roll call, a peer that fails G1 is silent. | Read with the caller applying the test, it silences every disk that has merely missed a cold start. | The answerer tests the caller's list. The caller tests a peer's list only to see whether a better log counts. | `g1-caller-tests` |
| An answer counts if its sender admits the caller's list. | The new opening ends the generation at the caller's head, which may be before the answerer's commit. This needs four entries, and the checker found it. | The list is tested with the new opening. | `g1-open-ended` |
| A voter takes no view from another generation. | A replica that missed a cold start, and raised its view in a failed call, could never follow the primary. | A primary takes a higher view from any peer that admits its list. | `g2-own-views-only` |
| If both sides have restarted, both stop. | After one power cut, any older copy could halt the real cluster. | The side that left the shared generation earlier stops. | `g4-restarted-stops` |
| Primaries hear each other. | Both may hold one slot, and a slot has no link to itself. | Every voter reports, and tells its primary. | `g4-primaries-only` |
| Any disk's report counts for G4. | A disk whose log has not reached its generation seems never to have left the shared one, and stops the real side. | Such a report does not count. | `g4-stale-list` |
| The upgrade entry opens a generation like any other. | G2 then makes every voter refuse it. | G2 compares cold starts only. | `v4-upgrade-is-cold` |
| G4 treats the time before the upgrade as a generation. | The upgrade looks like a cold start, and a copy's cold start at version 4 leaves no sign. So the real cluster stopped, and the copy went on. | Nobody stops for version 4, and version 4 stops for any upgraded side. | `v4-g4-ignores-version`, `v4-needs-proof` |
| G1 covers disks from before the upgrade. | Version 4 may have forked within one view, so such a disk can pass G1 and lose commits to a checkpoint. | It keeps any log that it replaces without a matching hash, and takes no standing before then. | `v4-trusts-version-4`, `v4-early-hearsay` |
| The upgrade entry turns R1 on. | Disks from before the upgrade could fork an upgraded cluster, as in the release. | R1 changes no byte, so it applies at every version. | `boundary-replaced-answers` |
| Salvage needs no rule. | It commits a whole log, so the disk's standing no longer fits. | It resets the standing. | `salvage-keeps-standing` |

## Returning unaided after a `resume`

In the release, a replica whose commits a `resume` has lost sets its data aside and rejoins. The first design gave that up. The difficulty is that a restore drill begins with `resume` too,
so a real replica that restarts and hears only the drill sees just what a returning one sees. No rule can tell them apart. A rule can only bound how many real replicas a drill takes.

| Option | Result |
|---|---|
| Always await an operator | Safe, but a step back from the release. |
| Give way to any working primary | A drill takes every real replica that restarts (`g5-seated-gives-way`). |
| Give way once too few of one's own members seem left for a quorum | It cascades. The first replica to leave is blank, or joins the copy, and so counts against the rest (`g5-outnumbered`). |
| Give way only if the opening left this slot out | Safe for fixed members. After a swap, the slots left out may be a majority (`g5-any-members`). |
| Also demand that it seated a majority of the last committed roster | A replica may not know that the swap has committed (`g5-committed-members`). |
| Demand that of every listed roster | Holds. One cold start takes at most a minority, and deletes nothing. |

We built the last option. But a minority that serves a copy at real addresses is enough to lose writes, so [the rule was deleted](no-replica-changes-branch.md). These mutants, and the runs `giving-way-*`, are at d13fc58e.

## The limit

[The guarantees](../docs/guarantees.md) state it: a cold start loses a write only if a snapshot answers it, and a majority of that log's members answer from disks that have forgotten.

Take five members, and any such majority: b blank disks, and 3 − b snapshots from one moment. The other two disks were left behind at that moment. They may have been slow, cut off, removed or replaced, so they have forgotten nothing.
Now take a second history, in which the power fails at that moment and wipes those b disks. The five hold the same bytes in both histories, and get the same messages.
In the second, b is at most two, so P5 demands that they go on. So they go on in the first. The runs `boundary-one-image`, `-two-images` and `-three-images` find the loss for each b, on such answers alone.
With one forgetful disk fewer, nothing is lost. So the boundary is as far out as any rule can put it.

We tried to refute this in every way that we could think of.

| Idea | Why it fails |
|---|---|
| Wait longer, or compare clocks | P5 puts no bound on an outage, so the second history may last as long as the first. |
| A lease that the real cluster renews | The old disks see it expire in both histories. |
| A key for each disk, or keys that evolve | A snapshot copies the key, and an old log never saw it retired. |
| Erase or fence a machine before it is replaced | A dead machine cannot be reached, and to the cluster a replacement is a wipe, which P5 says needs no operator. |
| Bind a slot to its hardware | That stops blank stand-ins, but not three snapshots. |
| Demand history from every seated disk | That breaks P5 for a power cut with one dead disk, and three snapshots still fork. |
| Ask the clients | A new client has seen nothing. The Go client does refuse a log that lacks what it has seen. |
| A counter outside the snapshot | That is the watermark. It helps, unless the whole machine is restored. |
| Let no blank disk count toward an opening, so that none is ever written off | With two vacant seats and one wipe, four sound disks could not restart. |

The last row concerns a clause that we had hoped to drop. A sound disk counts as forgotten if a blank one stood in for it at a cold start, because that cold start took the blank's answer for its own.
Without the clause the statement is false (`boundary-not-written-off`). Such a disk alone loses nothing: the model now tells it from a snapshot, and `boundary-two-calls` holds.

## The rejected witness

Only an outside party can tell the two histories apart. We modelled one, a compare-and-swap register in an object store. [Its patch](a-model-of-forks-witness.patch) applies to 21020fdc, and has the first design's model and the runs named here.

| Design | Result |
|---|---|
| A required witness | It closes the case of replaced machines (`limit-awaited-witness`). But while it is down, no rebuilt replica votes and no restart ends, which breaks P5. Copies of a running cluster still fork it (`meeting-limit`). |
| A witness that a cold start may skip | The fork remains (`limit-skipped-witness`). |
| A witness that learns of new disks later | The fork remains until it has learned (`limit-late-witness`). |
| Small processes at other sites | They pose the same choice between waiting and skipping. |

## The runs

Each of these holds. States are in millions. On three small runs, Rumur's own verifier counted the same states as `search.c`.

| `boundary-` | Slots | Entries | Views | What may happen | States |
|---|---|---|---|---|---|
| `no-cold-start` | 3 | 3 | 2 | Any number of disks forget | 7.8 |
| `no-image` | 3 | 3 | 1 | Every machine is replaced | 3.5 |
| `three`, `five` | 3, 5 | 3, 2 | 1 | Writes | 0.2 each |
| `short`, `five-short` | 3, 5 | 2 | 1 | A short call | 2.2, 0.3 |
| `swap`, `addition` | 4 | 2, 3 | 1 | One member changes | 0.2, 0.3 |
| `shrinking`, `growth` | 5 | 2 | 1 | Two members change | 0.6, 0.8 |
| `replaced`, `replaced-4-1` | 3 | 3, 4 | 1 | Two machines are replaced | 38, 59 |
| `election`, `two-calls` | 3 | 3, 2 | 2 | The same, with one or two machines, and an earlier view | 2.9, 78 |
| `five-replaced` | 5 | 2 | 1 | One machine is replaced | 12 |
| `five-two-replaced` | 5 | 2 | 1 | Two are, and only their disks are blank | 67 |

| `meeting-` | Machines | Entries | What may happen | States |
|---|---|---|---|---|
| `3-any-time` | 4 | 3 | Restarts and seatings at any time | 42 |
| `giving-way-3`, `4` | 4 | 3, 4 | G5; with four entries, one cold start and no writes | 9.3, 12 |
| `two-copies-any-time` | 5 | 2 | Two copies, and G5 | 17 |
| `swap-3`, `swap-any-time` | 5 | 3, 2 | A standby, swaps and G5, but no elections | 2.8, 4.9 |
| `wipes-2`, `wipes-3` | 4 | 2, 3 | Blank disks | 7.4, 2.2 |
| `failed-calls-2` | 4 | 2 | Views that rise in vain | 4.3 |
| `hearsay-2`, `hearsay-3` | 4 | 2, 3 | A standing beyond the log | 3.6, 55 |
| `upgrade-any-time`, `upgrade-4` | 4 | 3, 4 | The upgrade, on either side or both, but no elections | 14, 76 |
| `salvage-2`, `salvage-3` | 4 | 2, 3 | Salvage | 3.0, 75 |

With five members, two replaced machines and wipes as well, the boundary's run had found nothing when it ran out of 12 GB, at 89 million states.

## Wrong guesses

- We thought that a voter must store its generation before it votes. That mutant failed only because the model's G2 went by the stored generation. The code's G2 goes by the log, and with that the mutant survived, so we dropped the rule.
- Four properties were first stated too strongly, and failed on sound runs. For example, a replica that was merely behind counted as a copy, and a primary of an earlier view counted as another branch. We read each trace, and corrected the property. Every mutant still fails.

## What stays unchecked

- **Five members after a fork.** `meeting.m` has three, and a standby. Growth and shrinking are checked only up to the first lost write.
- **Larger bounds.** No run has more than four entries, and most combine only two or three of the further events. One hole needed all four entries, so others may need five.
- **Time.** G4 is checked on what two sides could hear, and not on how soon they hear it or for how long a report counts. Two sides that cannot hear each other both take payments.
- **Progress,** beyond the properties `REFUSED` and `SILENCED`, which say only that no rule stands in the way.
- **Disk writes.** A step stores a standing and its entries at once. Checkpoints appear only as entries that no hash can check. Lists have no bound on their length.
- **Two sides that are both at version 4,** and peers of the release's build.
- **The code.** It was compared with the model by reading. One difference is known. The model keeps any log from before the upgrade that no hash shows to match.
  The code compares such a disk by eras, and may replace it if they show nothing, which is the mutant `v4-trusts-version-4`.
