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
| Scan the rows of all open holds | 60 ms for each million. |
| A Bloom filter for each group of 64 holds | Not built. A group that few holds survive in would keep 256 bytes for them, or lose its filter, and cards leave mostly such groups. |
| **Scan a signature of each hold** | Chosen. It is a Bloom filter of 32 bits, in what was padding in the list of holds. 3.6 ms for each million, in `BenchmarkScanHolds`. |
| Walk the account's activity | Fast for recent holds, but unbounded for an old hold on a busy account. |
| **Walk until that has cost as much as the scan, and then scan** | Chosen. It is the ski-rental rule, so the worst case is twice the scan. |

The ledger already counted each account's open holds, to know whether it may close. So the walk stops once it has found them all, and an account without holds needs no walk.
The scan stops at that count too, and a scan that finds fewer holds reports corruption, so a flipped bit hides no hold.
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

That left 3.2 s with the Go client, 19.6 s through gRPC, and over 90 s through JSON. A profile then gave the next steps.

| Where the time went | The change |
|---|---|
| A record takes 300 bytes in memory, and each line went through three new lists | Records are expanded in place, and a step's and a page's memory is reused. |
| A page was read, sent and decoded before the next was read | From its second page on, a reader of long pages has the next read ahead. |
| Making and encoding a transfer's messages took 2 µs | A transfer is encoded directly, and set as the response's unknown fields. The rest after a page counts it as a quarter of a message. Pages of the log share this. |
| protojson took 17.5 µs a line | `wirejson` transcodes the binary encoding in 2.7 µs, of which 1.1 make that encoding. A test compares it with protojson for every message of the schema. |

A party gets no read-ahead, because what it may see of a line depends on who owns the other accounts at that moment.
To divide a statement among several requests would gain nothing, since a replica has one turn for readers.

Seconds for two million lines, in `BenchmarkLongStatement`. **Each figure is one run,** on nine cores, beside another benchmark on nine others. The replicas have two processors and no profile-guided optimisation.

| | 61d63a62 | Without read-ahead | 447c026d |
|---|---|---|---|
| Go client | 3.4 | 3.0 | 2.3 |
| The command | | | 2.8 |
| gRPC | 10.7 | 8.5 | 6.6 |
| JSON, of which the client decodes only the token | | | 6.6 |
| Go client, through a front | | | 5.4 |
| gRPC, through a front | | | 9.5 |

The middle column was not divided further. So the 3 s are met at a replica with the Go client and the command, and nowhere else.

- **The Go client** is bound by the replica's turn: about 0.7 µs a line to read, and 0.25 µs of rest.
- **A stock client** cannot ask for a page until it has decoded the one before. Go's library takes 1.8 µs a line for that, which is 3.6 s by itself. We did not time a client that decodes all the JSON.
- **A front** unpacks each page, packs it again, and packs it once more to check it, and it reads nothing ahead. To pass the replica's bytes on is the next step.

## Measurements

`BenchmarkCards` in `internal/testing/endtoend` times each call through each interface, against three replicas and a front on one machine.
These are means of 20 calls in a row, in milliseconds, from one run near 447c026d, and a page has 50 items. Each cell has the small ledger, and then the large.
The small has 8,000 each of accounts, transfers and open holds. The large has a million accounts, three million transfers and a million open holds.

| | Go client | gRPC | JSON | Go, front | gRPC, front | Command |
|---|---|---|---|---|---|---|
| A transfer, for comparison | 0.9, 0.8 | 0.9, 1.0 | 1.1, 1.2 | 1.0, 1.0 | 1.3, 1.2 | 41, 40 |
| A capture | 1.0, 1.0 | 1.3, 1.1 | 1.1, 1.3 | 1.0, 1.1 | 1.2, 1.3 | 42, 41 |
| A condition and a sweep | 0.7, 1.0 | 0.8, 1.2 | 1.0, 1.2 | 0.9, 1.3 | 1.1, 1.4 | 42, 43 |
| Activity of a busy account | 3.6, **21.3** | 3.9, 3.5 | 3.8, 3.2 | 4.2, 3.2 | 4.1, 3.3 | 47, 42 |
| Activity that is spread over all history | 2.1, 2.8 | 2.4, 3.1 | 2.7, 3.8 | 2.5, 3.1 | 2.8, 3.6 | 48, 45 |
| Activity of a dormant account | 2.1, 2.7 | 2.4, 2.6 | 2.9, 3.3 | 2.8, 2.9 | 3.1, 3.3 | 43, 43 |
| Recent holds | 1.0, 3.1 | 1.3, 3.0 | 1.3, 3.3 | 1.9, 3.3 | 2.0, 3.2 | 46, 42 |
| A hold behind all of a busy account's lines | 1.0, 4.6 | 0.9, 4.7 | 1.0, 4.6 | 1.6, 5.0 | 1.8, 5.3 | 43, 48 |
| Accounts | 0.9, 0.7 | 1.0, 0.9 | 1.4, 1.4 | 1.5, 1.2 | 2.0, 1.5 | 44, 42 |
| One account of a cut | 1.5, 9.3 | 1.7, 11.1 | 1.7, 13.1 | 2.1, 18.6 | 1.9, 17.4 | 44, 52 |
| A whole cut, read once | 27, 2,758 | 77, 8,916 | 205, 21,222 | 46, 4,976 | 98, 12,081 | 115, 5,148 |

The old hold took 51 ms before. It is the oldest of all, so the scan meets it first. The newest would add the whole scan, of 3.6 ms.

**The first measurement after the load misses the 5 ms,** with 21.3 ms here, and 8.1 and 10.6 in earlier runs. Records that have no posting list yet must be scanned, at about 25 ns each.
[Lists yield to execution](lists-yield-to-execution.md), so they probably trail such a load, but we did not trace that.

One account of a cut used to decode a whole page only for the header, and the Go client made a new connection for it, as it did for a past balance.
Now the replica reads and decodes the one part that has the account, of one or two megabytes.
`import` has only the command. `BenchmarkImport` took 1.8 s for 250,000 accounts and 500,000 payments, on a busy machine.
