# Every read is compared with a model, for each role and party, at a replica and a front

**Status: current.**

## The problem

The wrong answers of a5bef346 lay where two features meet: a party and a spent leg, an import and expiry, a feed and an assignment.
Each feature had its own tests, on a ledger that had only that feature. The simulator mixes features, but runs no API, front, importer or command.

## The test

`internal/testing/readmodel` builds two random ledgers on three real replicas and a front.

| Story | Every read is made |
|---|---|
| A random import, east of UTC | after the import; after trade; when part of an imported day has expired; after more expiry; after a restore; after a second restore of the first log, to an imported day |
| The stored directories of a5bef346 | at version 7; after finalising; after expiry; after a restore to before the finalising; after expiry with no archive |

Twelve readers ask each time: three roles and three parties, at a replica and at the front, by gRPC, gRPC-Web and JSON. Old operations are retried first.
Each record must be what was sent, and must follow package `books`. The model then answers every read by a scan of those records.

| Choice | Why |
|---|---|
| Compare whole messages | A field that leaks, or is dropped, fails with no rule of its own. |
| Read while the log stands still | Each read has one right answer, so no time is judged. Races of reads with writes are left to the lab and the outside checker. |
| Start from a5bef346's directories | This build cannot found a cluster at version 7, and `go test` cannot build the old one. So no old binary takes part. |
| Often spend a whole leg of a hold | Most of the parties' bugs need that. |
| The three roles divide the accounts and holds between them | Their answers are the same. |

The test does not cover the Go client, forgotten ids or revocations. It covers the packed encoding only as a front uses it.

## Where the manual is silent

The model follows the schema and the manual. On these points neither says anything, so it takes the product's behaviour, after reading the code:

- A party sees another's guarded transaction as a plain one, with the sweep as a leg.
- A party sees the whole of another's operation on a hold that the party made, but for the writer.
- A party does not see the assignments of its accounts to other parties, nor their former owners in a cut.
- An adjustment that changes only others' legs may show one empty change.
- `REASSIGNED` may also name reassigned accounts that the feed has not shown yet.

## What it catches

Its first run found that `ListHolds` at a front dropped `Remainder.partial`, so a party read an open hold as ended. Another check had just found that too.
Seed 2 found [an ending that `GetHold` hid](bugs/party-misses-the-end-of-an-expired-hold.md). The test also shows [a bug that is still open](bugs/party-feed-lacks-endings-of-version-7.md).

Ten bugs were put back in turn, as eleven mutants, and seed 1 caught each. CI keeps the first eight as the mutants `model-*`.
For that, the mutants' runner now passes its overlay to any `go build` that a test runs.

Two of the first mutants were caught for the wrong reason: one crashed the replicas, and one also broke the log's filter. Both are narrower now. So read why a new mutant fails.

| Bug | Caught |
|---|---|
| [A memo's line ends](bugs/leads-import-changes-line-ends-in-a-memo.md), [dates a day early](bugs/outside-imported-dates-land-on-the-day-before.md), [a party's imported payment](bugs/outside-party-pays-an-imported-payment-again.md) | at the import |
| [Assignments in statements](bugs/money-statement-omits-assignments.md) | after the import |
| [An ended hold reads as open](bugs/parties-ended-hold-reads-as-open.md), [and the reverse](bugs/money-party-is-told-that-an-open-hold-has-ended.md), [a feed through an assignment](bugs/leads-party-feed-is-wrong-after-an-assignment.md), [declines in a filter](bugs/record-account-filter-misses-declines.md) | after trade |
| [An imported day is cut](bugs/operator-imported-day-is-cut-at-a-segment.md), in a statement and in a restore; [no rewind after a second restore](bugs/clients-second-restore-gives-no-rewind.md) | in later stages, for 65 to 110 core-seconds each |

## Cost

On overbooked cores a seed takes 40 to 80 s, with the two stories side by side, and about 140 core-seconds. Some 10 s of each expiry is a wait, since young history never expires.
The eight mutants take 5 to 35 core-seconds each, and share one run without a mutant.
