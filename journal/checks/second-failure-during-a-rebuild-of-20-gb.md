# A second failure during a rebuild of 20 GB

**Status: current.**

`scenarios/second-failure-20g.toml` wipes one of five replicas, at 120,000 transfers a second. When 30% of the 20 GB has been copied, it kills a donor.
It ran once to its end, on 75758d54. The data was in memory, so syncs cost nothing, and the replicas and the load shared 13 cores with other work.

The checker found no violation in 27.5 million receipts, and no write was lost. The rebuild took 192 s, against an ideal of 172 s. The longest gap between receipts was 215 ms.

| Phase | Seconds | Transfers a second | Refused | p99, ms |
|---|---|---|---|---|
| Before the wipe | 10 | 111,412 | 81,045 | 762 |
| Rebuild | 53 | 113,863 | 322,761 | 696 |
| Rebuild, and a donor is down | 140 | 120,281 | 8,659 | 317 |
| The donor returns | 22 | 120,112 | 0 | 75 |

**The run does not show that a wipe fails no write.** The cluster was refusing 6.8% of its writes before the wipe, and 5.1% after it. Its logs name slow execution and slow searches for retries.
The refusals grew rarer as the run went on. Their cause was not traced.

Two earlier runs did not end, and checked nothing. A time limit of the command stopped the first at 81% of the copy. In the second, another program exhausted the machine's memory.
