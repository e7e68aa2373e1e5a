# An import executes each row, at the row's own time

**Status: current.**

## The problem

Whoever moves a ledger here has years of payments. Sent to a cluster, they would all get today's date, so statements and past balances would be wrong.

## Options

| Option | Result |
|---|---|
| An operation with a date of its own, on a running cluster | Times would decrease, and every search by time relies on their order. |
| Write segments and a checkpoint directly | Fastest, but it is a second copy of the rules, and nothing would check the balances. |
| **Offline, give each run of rows with one time an entry, and execute it** | Chosen. The result passes `verify` and `archive verify`, and a restore reaches any imported date. |

The log's age stays zero, and retention is off. Otherwise old history would expire before an archive could be set.

The files are read by `encoding/csv`, through the package `csvfile` that `--legs` shares, behind a decoder that follows a byte order mark. Nothing is guessed. A separator and a time zone are flags, and text that is not UTF-8 is refused, where a decoder would have changed a memo.
Rows are joined into one transaction only by a column `leg`. If equal ids joined them, a line that an export has repeated would pay twice.

The first version passed over unknown columns, and named them. An independent check then imported rows whose status was "failed", yen as euros, and accounts without their balances. So an unknown column is now refused
unless `--ignore` names it, and a column of balances is compared with the result. A field that spans lines is refused if two of those lines could be rows.

A later check found that it still guessed: at [a comma in a sum](bugs/known-import-splits-a-thousand.md), [a date](bugs/outside-imported-dates-land-on-the-day-before.md), [a repeated hour](bugs/user-import-guesses-times-at-a-clock-change.md) and [a payment's sender](bugs/outside-party-pays-an-imported-payment-again.md). Those pages have the options.

The reader runs ahead of execution. So it sends what precedes a malformed line before it reports that line, and an earlier decline is still the one that is named.

## Figures

A million accounts and two million transfers, in 229 MiB of CSV. Each transfer has a random id and a time of its own, and so an entry of its own. The runs had three threads on a busy machine.

| | Seconds |
|---|---|
| The first version | 19.8, 20.0 |
| With local times tried before the 24 layouts that have a zone | 8.1, 7.7, 9.4 |

It needs 650 MB of memory, and `verify` then executes all three million records again in 7.7 s.
Execution now binds, at about 2 µs a row in `BenchmarkImport`, while the reader needs 1.1 µs. Entries of one operation cannot overlap their cache misses.

## Not done

Holds, amendments and changes of limits cannot be imported. An account needs the largest overdraft that it ever used, and an amendment afterwards.
