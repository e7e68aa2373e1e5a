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
| A replica has one turn for readers, and a rest of 0.1 ms after each step lasts a millisecond on an idle machine | It rests once for each page. |
| The Go client converted a page before it asked for the next | It only checks the page first. |
| Each line read and decoded its whole block | A dense run of positions is scanned once. |
| A page was copied at each step as it grew | It is sized once. |
| The command formatted on one thread, and CSV ran regular expressions on each cell | Pages are divided among threads, and usual cells skip the expressions. |

## Measurements

`BenchmarkCards` and `BenchmarkLongStatement` in `internal/testing/endtoend` time each call through each interface, against three replicas on one machine.
These are means of 50 calls in a row, in milliseconds, from one run. The ledger has a million accounts, three million transfers and a million open holds, and a page has 50 items.

| | Go client | gRPC | JSON |
|---|---|---|---|
| A transfer, for comparison | 0.8 | 0.9 | 1.0 |
| A capture | 0.9 | 1.1 | 1.3 |
| A condition and a sweep | 1.0 | 1.0 | 1.1 |
| Activity of a busy account | 2.6 | 2.9 | 3.8 |
| Activity that is spread over all history | 2.6 | 2.6 | 3.8 |
| Activity of a dormant account | 10.6 | 2.6 | 3.7 |
| Recent holds | 2.6 | 2.8 | 2.8 |
| A hold behind two million lines | 51 | 53 | 52 |
| Accounts | 0.8 | 0.9 | 1.6 |

The 10.6 ms was the first measurement after the load. So was 8.1 ms for the busy account in an earlier run, in which the dormant account took 2.3 ms.
The posting lists had probably not caught up, but we did not trace that. The command adds about 45 ms to any call, as it does to a transfer.

The command prints the long statement in 4.1 to 4.3 s as text, CSV or JSON, on a machine that was busy with other work. **That misses our target of 3 s.**
Formatting no longer counts. A page is read, packed, sent and checked before the next is asked for, and reading is just over half of that.
A replica that read the next page meanwhile should reach about 2.3 s. Through stock JSON the statement takes over 90 s.
