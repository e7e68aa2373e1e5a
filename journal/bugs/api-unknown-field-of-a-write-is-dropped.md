# A write with a field that the server did not know ran without that field

**Status: fixed.**

**How it showed.** Hold 50, and post it over binary gRPC with an unknown field of value 10, as a newer schema might send an amount. The answer was `APPLIED`, and all 50 moved. JSON refused the same call.

**Cause.** Protobuf's decoder keeps unknown fields aside, and nothing looked at them. The batch stream dropped them on purpose, to save memory.

**Fix.** Every request that needs more than the read role is refused as `INVALID` if any message in it has an unknown field, or a known number with another wire type. That covers the admin's calls, and a batch stream's `VERB_SUBMIT`. Reads still ignore such a field, so that a newer reader works during an upgrade.

| Way to find the fields, in a batch of 1,000 transfers | ns for each transfer | Of the whole decoding |
|---|---|---|
| Reflection over the decoded message | 680 | 25% |
| A walk of the bytes, against a table that is made from the schema (chosen; it runs in both decodings) | 2 × 124 | 11% |

Each figure is from one run of `BenchmarkDecodeBatch` on a busy machine. Comparing the message's size with the input's length would be cheaper still, but is not sound, since a valid encoding can be shorter than the canonical one.

**Tests.** `TestAWriteWithAnUnknownFieldIsRefused` puts a field into each nested message in turn, in each protocol. `TestAWriteIsRefusedExactlyIfTheDecoderPassesOverAField` compares the table with the library. `TestTheShortcutAnswersAsTheRPCLibraryDoes` padded its requests with an unknown field, and now repeats a known one.

**Cost.** About 0.25 µs for each operation of a stock binary call. The Go client's batches pay nothing for each operation.
