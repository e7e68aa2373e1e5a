# The id index costs a quarter less with random ids

**Status: current.**

## The problem

At capacity, a replica spent 150 to 190 ns a transfer on the index's files, and its prefetch 300 to 500 ns with random ids.
`BenchmarkGrowingIndex` is that part alone: passes of 2,048 ids, up to 100 million ids, and the default memory. Figures are nanoseconds for each id, on a busy machine whose speed drifts by a fifth.

## The roofline

A random id must miss the cache once in each memtable, once in the shared filter, and 1.3 times in each run of its partition: five misses, or 60 ns when they overlap. It is written twice, at the flush and at the split.

## Each change

| Random ids | Search | Writing | False reads in a million |
|---|---|---|---|
| Before, twice | 200, 178 | 212, 175 | 140 |
| The shared filter has 12 bits an id and sets four, in words that are in order of hash | 127 | 176 | 75 |

The shared filter let one id in 20 through, and each of those checked up to 36 runs. That was two misses for the average id, and more than the filter itself.

**The budgets rose for this** (a491398d). A shared filter may take a sixteenth of the index's memory, so with more bits for each id it covers fewer flushes, and the other filters have less room. The budgets' index is tiny, and so compacted a little more:
a replica wrote 172 bytes for each transfer and not 161, and 175 and not 170 with random ids. In return the gateways' reads for 1,000 random ids fell from 53 to 15, and a follower's heap from 987 bytes an operation to 880.

| `BenchmarkAddSegment`, alternating | |
|---|---|
| Each insertion keeps its word's parity right, and each id is then tested | 108, 97 |
| Each block is built twice without parity, compared, and given its parity once | 77, 82 |

The second change also serves dated ids, and a rebuild, which indexes all that it copies.

## Not built

- **Three filters for dated ids, in place of seven.** It would save about 15 ns of writing. But at two million a second, a new id shares its second with the last run or two, and so does any id from a client whose clock is a second slow.
  One in 69 of those would cost six reads in the cluster, which is over 1,000 ns an id. The lab's dates hide that, and a timeline in milliseconds would not help the slow clock.
- **Filters in an arena of huge pages.** A trial gave 162 against 178 for the search, before the shared filter's change removed most of the misses that it helps. Filters are evicted one by one, so it needs an allocator.
- **Later splits while memory is ample.** That moves the second write out of a one-minute run, and saves nothing: random ids stay in the index for ever.

## What binds now

The search is cache misses: half its time is spent in the prefetch instruction. Writing is the seven filters, the sort, and clearing fresh memory, in that order.

In a profile of `capacity-random`, on 18 saturated cores, the search cost 220 ns an id in `checkRuns` alone. [A later round](one-filter-for-the-whole-index.md) took that up.
