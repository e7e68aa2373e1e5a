# The executor, searches and fronts

**Status: current.**

An independent check of the changes from 0b742ac9 to 108f31a5, on real processes and a machine whose load average reached 170.
It found no lost write, no id that ran twice and no wrong read. It found that [a revoked caller could write through a front](../bugs/ports-revoked-caller-writes-through-a-waking-front.md), which 2b122ad1 mends.

## What was run

The recorder sends every kind of operation and read in every encoding, replays the log in a model of its own, and checks each answer. It is not in the repository.
Its faults are kills, pauses, cut and slow links, wipes, old disks, damaged files and the loss of all five processes. Fronts are killed and paused, and their links are held back or broken.

| Run | At 108f31a5 | At earlier commits |
|---|---|---|
| Recorder, through fronts, on a build that provokes searches | 310,863 receipts | 5 runs, 1.4 million receipts. One restored its log. |
| The same, with `retain-ids` at 15 s | 81,971 | 119,095 |
| Recorder: upgrade from 862f73da, with mixed builds, faults, finalising and wipes | 2 runs, 447,933 and 464,674 | 2 runs, 988,753 |
| Recorder, with the Python and Java clients | 98,330, of which 27,916 were theirs | 168,622 |
| Writes after a revocation, at a front that wakes | None of 919,328 committed | Before the fix, 2,272 in 8 rounds |
| 3,807 forbidden or malformed calls and 4,000 random relays, also with a front's key | All refused, or harmless reads | The same |
| `blackbox/run -fronts`, with `-archive` or `-dated-ids` | Seed 71039 passed | 71001 and 71010 failed: see below |
| `blackbox/run -earlier` | Seed 71043 passed | 71023 passed, and 71002 failed: see below |
| Lab, at 4,000 or 5,000 writes a second | `hostile/payments`, `promises/power-cuts` | Those, `wrong-clocks` and `hostile/bad-memory` |
| Simulator, with payments | 300 seeds from 1000720001 | 500 from 1000710001 |

**The build that provokes searches** checks as few as two of an index's seven filters, calls the index starved a third of the time, and delays small reads by up to 300 ms.
In its last run, 14,504 requests carried a note, 17,875 searches were deferred, and two members settled 2,800 of those.

**Two planted bugs showed that the recorder can fail.** A note that covered a whole entry made 577 ids run twice. A front that called "unknown" a refusal passed two runs.
So the recorder got writes that are never retried, longer deadlines and longer cuts, and then reported 78 false refusals. The runs at 108f31a5 have those additions.

## Failures

| Run | Failure | Cause |
|---|---|---|
| 71001, 71010, and one seed in each batch of the simulator | A cold start waited for a replaced disk | [An open bug](../bugs/stall-snapshot-from-before-a-wipe.md) |
| 71002 | A record was dated 154 ms before it was sent | The primary ran 862f73da, and had heard nobody for over a second. 613ebccc mends that. |
| 71010 | `served`: 12 of 525 calls failed beside two thin links, two of them at fronts | Not traced. The load average was 118, and p50 was about 200 ms. It resembles [a known issue](../../README.md#known-issues). Alone, without fronts and at a load of about 70, that episode passed 14 times of 14, both at 108f31a5 and at 0b742ac9. |
| The first upgrade at 108f31a5, and the first run with `retain-ids` | 1,473 `INVALID`, and answers "id in doubt" | The recorder's own mistakes: it sent 862f73da a JSON field of version 7, and did not know that outcome. |

## Verdicts

| Promise | Verdict |
|---|---|
| An acknowledged write is durable, and its receipt final, also after power cuts that drop unsynced writes | Kept |
| One order, and reads reflect all earlier acknowledged writes | Kept |
| An id runs at most once, and a retry gets its receipt, a kept receipt, "expired" or "in doubt" | Kept |
| A refusal committed nothing: at a replica or a front, and in the Go, Python and Java clients | Kept |
| Outcomes, limits, holds, amendments, cuts and digests match the model. A hold ends once. | Kept |
| Statements, past balances and pages of the log are exact, also from the archive and after a restore | Kept |
| A forgetful replica completes no quorum, and a flipped bit in the state is repaired | Kept |
| Receipts are dated to within 0.1 s plus the network's delay | Kept, but for a primary of 862f73da |
| An upgrade from 862f73da stops no writes, and can be rolled back | Kept. Outside the faults no steady payment failed, and the longest gap was 146 ms, against 178 ms in a calm phase. |
| Writes resume with no operator | Broken by the open bug above, and otherwise kept |
| All calls are served within 5 s beside thin links | Broken once, on starved processors |
| A front that is killed, paused or cut off gives no wrong or stale answer | Kept |
| A merged retry gets its own body's answer. A record names the writer and the front that committed it. | Kept |
| No admin right passes through a front. Its key writes only as its listed writers, and no client can send a note. | Kept |
| Once `certs revoke` has ended, no front serves that name | Broken, and kept since 2b122ad1 |
| Fair shares, saturation, draining, discovery and sizing of fronts; `fronts remove`; a revoked front; the Python client's `tail` | Not tested |
| A post whose primary was suspended with its clocks; goodput under overload; the speed of anything | Not tested here. The first was only read. |

## Changed tests

[The next check](cards-parties-and-import.md#changed-tests) made most of the looser tests strict again, and traced `served`.

No mutant was deleted. Those of the old executor moved with their rules.

| Test | Verdict |
|---|---|
| `TestRandomRunsThatUpgradeToATableOfHashes` | As strict: the short form has the same six runs, and may add more. But its 40 runs now fill in hashes 3 times, against 9 at 0b742ac9, so they may soon reach none. |
| `TestReadsResumeOnceADescriptorIsMended` | As strict. It damages the descriptor that the read needs, and a new test damages others. |
| 314e4ab5, the spare's early pace | Sound. It changes only when writes are slowed, and both mutants are caught. Links of 110 to 164 kB/s now slow writes for up to 3 s in vain. |
| The script `read-after-a-round-began` | As strict: only the winner differs, and its mutant is caught. |
| `TestAPostWaitsOnlyForItsWitness…`, the fronts' tests of a cluster that has gone back, the shares of donors | Stricter |
| The fronts' test of draining, the posting lists' flipped bits, the model of saturation | As strict. The last has more answers to reach, but its callers now back off, and the lag's target has doubled with the product's. |
| `TestEveryFlippedBitOfAnAccountIsFoundByItsFirstUse` | Follows the new layout. A transfer in short form no longer reads the id or the currency, so a flip there is found at their next use. |
| `TestAWriteThatIsCorruptedInTheFrontNeverCommits` | Looser: any error will do. It still demands that nothing reaches the replica. Accepted, since "unknown" is a true answer. |
| `TestNoClassIsThrottledWithoutOverload`, `TestBusyTimeDuringAnUrgentThinning…` | Looser, with the policy: 40 ms in place of no wait, and only urgent thinnings. A new test covers the other thinnings. No promise names either. |
| The simulator splits bundles while any rule picks messages | Accepted. No bundle is delivered meanwhile, but random seeds spend time without such a rule. |
| The outside checker's `served` excuses the harmed front, and the load waits 3 minutes to connect | Accepted. That front is still held to every rule of safety, and the wait precedes all faults. |
| f7b63bdf, the age of kept receipts | Sound. It holds only at version 7, and depends only on replicated state. |
