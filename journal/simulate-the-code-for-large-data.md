# The simulator runs the code for large data, with tiny thresholds and an order drawn from the seed

**Status: current.**

## The problem

Some code runs only above a size threshold: checkpoints in several parts, read-ahead, the warm-up of the id index, and searches,
reads and indexing that are split among goroutines. A production cluster runs that code all the time. The simulator's data was too
small to reach most of it, and that was deliberate, because goroutines would have made a seed unrepeatable.

## The decision

A third of the seeds draw tiny thresholds. Concurrent pieces go through `work.Scheduler`. A server leaves the scheduler nil, and gets
goroutines as before. The simulator's scheduler runs the pieces one at a time, in an order drawn from the seed.

The thresholds come from a random stream of their own. With that draw turned off, 200 of 200 seeds kept the digests that they had
before the change.

We did not make each piece a job on a lane, because the server would then pay for a trip through the loop in the middle of a search.
We did not make each piece a coroutine either. So the pieces of one job never overlap each other, and races among them are still left
to the race detector.

## What is reached

These are the statements that seeds 1 to 200 ran. What remains is the handling of errors.

| File | Before | After |
|---|---|---|
| `statemachine/apply.go` | 99 of 110 | 106 of 110 |
| `statemachine/search.go` | 62 of 68 | 68 of 70 |
| `storage/resume.go` | 41 of 47 | 46 of 47 |
| `storage/install.go` | 77 of 89 | 80 of 89 |
| `storage/checkpoint/loader.go` | 52 of 56 | 54 of 56 |

Coverage says little where one worker and several workers run the same statements, so probes count those cases. Of 3,000 seeds,
1,046 drew tiny thresholds.

| Probe | Seeds |
|---|---|
| Accounts loaded from several parts | 336 |
| Read-ahead of a checkpoint | 847 |
| Table of accounts built by several workers | 700 |
| Warm-up of the index | 620 |
| Copied segments indexed together | 346 |
| A search in shares | 612 |
| Concurrent reads of the index, and of records | 700 and 774 |

Three new mutants drop a share of a search, skip one of the concurrent reads, and decode a read-ahead buffer's old balances. Each
survives 200 seeds with the default thresholds, and is caught within the first 20 seeds now. A fourth, which decoded a part before its
read had ended, made a replica stop. A stop does not count as a catch, so we did not keep that mutant.

We expected that the guess at a repeated batch was out of reach too. Coverage showed that it was already reached. Its stride became a
threshold anyway, so that small batches also reach it.

## What it found

No promise was broken in 3,000 seeds. But one seed in 600 gave two different runs. Each part of a checkpoint verified its share of the
table of accounts, and a secret hash seed decides where a cell lies in that table. So when a bit flipped between two parts, the secret
decided whether this checkpoint saw the fault.

Now the last part verifies the whole table. The total work is the same, but at ten million accounts about 65 ms of it falls in one step
of the flush lane, which is off the commit path. The alternative was to inject no such fault during a checkpoint, which would have
hidden the case. After the fix, two runs of 3,000 seeds gave the same digests.
