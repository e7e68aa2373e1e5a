# Activity is a statement read backward, and open holds have no index

**Status: current.**

## The problem

A bank's app shows an account's newest lines first, and its pending payments. A statement only ran forward, from a start that the app had to guess.
Nothing listed accounts or holds except a cut. And the command took 23 s for a statement of two million lines.

## Activity

A page begins with a linearizable read of the account, and subtracts each line from that balance. It walks the posting lists from the newest, and stops at the account's opening.
So it shares a statement's tokens, checksums, fronts and archive, and its last page proves that the lines add up to zero.

The newest 65,536 positions or so have no list, and must be scanned. That scan is most of a quiet account's page. It passes over a record whose bytes have
neither the account's ordinal nor its id, without decoding it. A page ends where retained history does, so an outage of the bucket hides no recent line.

## Open holds

| Option | Result |
|---|---|
| A list for each account | Links in every hold, for each of its accounts, and cache misses in every hold and post. |
| Scan all open holds | 60 ms for each million. |
| Walk the account's activity | Fast for recent holds, but unbounded for an old hold on a busy account. |
| **Walk until that has cost as much as the scan, and then scan** | Chosen. It is the ski-rental rule, so the worst case is twice the scan. |

The ledger already counted each account's open holds, to know whether it may close. So the walk stops once it has found them all, and an account without holds needs no walk.
Either way the search only names candidates, and an ordinary linearizable read returns them. `ListAccounts` works likewise, from a range of ordinals.

## The long statement

| Where the time went | The change |
|---|---|
| After each step the replica rested 3 µs a line, which is the cost of a protobuf message, although the batch stream packs a line in a tenth of that | The rest follows the format. |
| Each line read and decoded its whole block | A dense run of positions is scanned once. |
| A page was copied at each step as it grew | It is sized once. |
| The command formatted on one thread, and CSV ran regular expressions on each cell | Pages are divided among threads, and usual cells skip the expressions. |

## Measurements

`BenchmarkCards` and `BenchmarkLongStatement` in `internal/testing/endtoend` time each call through each interface, against three replicas on one machine.
