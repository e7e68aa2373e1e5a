# JSON never changes a number silently

**Status: current.**

## Requests

An independent check typed amounts as people do. `"25.00"`, `25.00` and `"1.000"` moved 25, 25 and 1 minor units, because `protojson` takes any number with a
zero fraction for an integer. Only `"25.50"` was refused, so a caller who sent euros heard of it only for an amount that was not round.

Every integer field of every JSON request must now be digits alone. The fields come from the schema, so a new one is covered without a change.

| Option | Verdict |
|---|---|
| Check after decoding | The decoded message no longer shows how the number was written. |
| Parse the request a second time, with `encoding/json` | A second full parse, with its allocations. Not built. |
| Make amounts strings in the schema | It breaks every gRPC client. |
| One scan of the bytes before decoding | Chosen. A fuzz test holds it against a real parser. |

On a busy machine, in four runs of `BenchmarkDecodeJSON`, the scan of a transfer took 177 to 254 ns and no allocation. Decoding took 2.9 to 3.7 µs without the scan,
and 3.0 to 3.2 µs with it.

## Output

`ledgerlog balance --json` printed 9007199254740993 as a bare number, which JavaScript and jq read as 9007199254740992. Status had the same fault sooner:
nanoseconds pass 2^53 after 104 days. Now one encoder, `internal/base/exactjson`, writes every 64-bit integer as a string, for `--json` and the status page.

| Option not taken | Why |
|---|---|
| The tag `,string` on each field | It does nothing for slices, a new field would forget it, and it would change what `GetStatus` sends to earlier clients. |
| A string only above 2^53 | Scripts would work until the first large value. |
| Strings in `GetStatus`'s `Struct` | Earlier Go clients could not read a status. The exact form is a second field instead. |
