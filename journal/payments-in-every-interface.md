# Payments reach every interface, and no reader passes over one

**Status: current.**

## The problem

A trial of 21020fdc as a clearing house could not run its day. An exchange declined the euros and paid the dollars, a settlement applied 48 of its 50 legs, and
no bank could be frozen. A statement took 12 s for each million records. Transactions, holds, amendments and cuts answer that. This page is about their interfaces.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How new behaviour travels | New kinds in `Submit` and `Stream` | New fields of a transfer: in the trial, the old server ignored one and moved the money. The Go client likewise refuses a `Hold` on a transfer, and a `Hold` without a time. |
| An old reader | It gets the records before the first new kind, and then `INVALID`. | A new reason: the old Go client retries any reason that it does not know, so its tail would hang. |
| An old Go program that is compiled again | `Tail` still stops at the first new kind. `ReadLog` is the new call. | Teaching `Tail` the kinds: a loop that tests for `KindTransfer` would compile, and silently compute wrong balances. |
| A memo | Text or bytes, as in a transfer | Bytes alone, as first sketched: JSON would decode `"rent"` as base64. |
| A missing cut | The error `NOT_FOUND` | An empty response, which the schema had at first. A trial balance of no accounts balances. |
| A page of a cut | An offset and eight bytes of the digest, which any replica takes | An offset alone could join the pages of two logs. |
| A refusal that only some calls of a batch have caused | One rule in the Go client: the calls with the unmet need fail, and the others go again. The needs are the admin role, version 5 and space for receipts. | A batch for each kind: mixed traffic would be cut into tiny requests. |
| `hold place --expires 20s`, repeated | On a conflict the command takes the first hold's deadline, and sends again. | Reporting the conflict: its advice, to choose a new id, would reserve twice. |
| Legs in a file | Separators, titles, column order and UTF-16 are accepted. Any doubtful row is an error with its line. | Reading `1,200`, `1200.0` or `1.2E+03`, or passing over a total. Each could change what is paid. |

Of 65 generated variants of one file of legs, 28 gave the right legs, 35 were rejected with the cause, and two named accounts that do not exist and were declined. None was misread.

The command and the Go client of 21020fdc were run through a rolling upgrade. Both printed the records before the first transaction, and failed there at once. They show a blocked debit as the decline `outcome-12`.
That run also showed `set max-holds` retrying for ten seconds before the upgrade was finalised, which is mended. Against old replicas it still does, and says only "404 Not Found".

## Speed

`go test ./internal/testing/endtoend -run - -bench 'SingleCalls|Reports'` times each job through each interface. These runs had three replicas of two processors each, data in memory,
and 16 cores of a shared machine. Each figure is from one run.

Single calls had no gap. A transaction of one leg took as long as a transfer: 1.0 ms in Go, 1.5 over gRPC, 2.0 in JSON and 40 as a command. One of 256 legs took 1.4, 1.9, 3.4 and 40 ms.
Reports, among two million accounts, did have gaps:

| Job, in seconds | Go | gRPC | JSON | Command |
|---|---|---|---|---|
| Filter 4 million transfers | 3.5 → 0.24 | 3.3 → 0.29 | 3.3 → 0.29 | 3.2 → 0.29 |
| Filter 4 million legs | 1.5 → 0.24 | 1.7 → 0.22 | 1.7 → 0.23 | 1.6 → 0.25 |
| Read a cut | 1.5 → 0.60 | 11.2 → 3.4 | 25 → 20 | 1.9 → 1.9 |
| Read one account of a cut, which had meant the whole cut | 0.015 | 0.010 | 0.010 | 0.06 |
| Verify a cut after all those records | | | | 10.2 → 8.4 |

| Change | The cause | Its own gain |
|---|---|---|
| The filter compares ordinals before a record is expanded. | Four cache misses for each record that was then thrown away | 13 times on transfers, and 6 on legs |
| A page of a cut leaves a cursor, with a checksum, for the next page. | Each page of 1,024 accounts read, hashed and skipped through a part of 262,144. | 3.5 times over gRPC. It may keep 64 MiB. |
| `ReadCut` takes an account. | A statement read two whole cuts for two balances. | 40 times in Go, and 2,000 in JSON |
| A page of the log overlaps its cache misses. | The same misses, one after another | A fifth to a third of a verification, about a second of which is the cursor's. The part for legs showed no gain that one run could tell. |

Three alternating runs of fd4b3403 and f115c1f5, on two cores, agree:

| Seconds | Before | After |
|---|---|---|
| Filter transfers, Go | 3.02, 3.27, 3.42 | 0.35, 0.24, 0.28 |
| Filter legs, Go | 1.52, 1.42, 1.71 | 0.28, 0.19, 0.21 |
| Read a cut, gRPC | 11.0, 10.2, 11.3 | 4.4, 4.0, 4.3 |
| Verify | 12.9, 12.2, 14.0 | 8.6, 8.7, 9.5 |

Smaller parts would have needed no cursor, but a cut of 100 million accounts would then be thousands of files to sync.

## What is left

- The filter takes 60 ns a record, where memory bandwidth would allow about 5. So a day at 120,000 a second takes ten minutes. Only an index would change the order of that.
- Reading every record takes about 0.9 µs a transfer: 0.55 to read and expand it, and the rest for the checks against failing memory, the encoding and the client.
- JSON is bound by protojson, at about 3.5 µs an account in the replica and 5.5 in the client. An encoder of our own could save only the first.
- The Go client spends 30 to 50 ns more on a plain transfer, because operations and receipts have grown: 207, 211 and 217 ns became 238, 238 and 249 in calls of 1,000. The profile is flat.
  A transaction of one leg costs the client about 400 ns, since its terms are encoded into a buffer of their own.
