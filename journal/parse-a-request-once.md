# A request is parsed once, and shortened by splicing

**Status: current.**

## The problem

A write was decoded six or seven times before it reached the log: to validate it, to list its ids, to find its old retries, to shorten it, to check the short form, to look for a post, and at the primary.
Transactions also allocated twice on that way, and the Go client allocated for each hold, post and transaction.

## The design

`ledger.ParseRequest` validates a request, and notes where each operation starts. The search for old retries reads ids at those offsets. The short form is a splice: the request's bytes, with two ordinals in place of each pair of ids.
A transfer and a leg have the same layout, so one loop serves both. A prototype had a second decoder for transfers alone, and would have gained payments nothing.

The short form is still decoded, expanded, and held against the client's checksum. That pass is what covers the offsets, the ordinals and the splice itself, so none of those needs a check word.
It now also compares each operation's writer. Before, a flipped bit in the tag or in an operation's mark would have gone into the log. A test flips every bit of a request, of its offsets and of its short form.

## What it gains

| | Before | After |
|---|---|---|
| Parses of a transfer, in the whole cluster, by this change alone | 15.95 | 12.92 |
| Nanoseconds for a transfer, from the payload to the short form, among ten million accounts | 346, 508 | 293 |
| The same for a transaction of three legs | 1,483, 1,697 | 784 |
| Objects that the Go client allocates for a hold or post; a transaction; a balance | 1.55; 1.05; 1.05 | 0.05; 0.05; 0.06 |

The times are single runs of `BenchmarkRequest` and its equivalent on a busy machine. Only the second figure before was taken next to the figure after.

## Wrong guesses

**Parsing was not the cost.** The first splice took 385 ns for a transfer, which was no gain, because it found accounts 32 at a time and waited for each miss. A software pipeline of three stages gave the gain.
Finding the accounts is still 40% of the time, and most of that is the wait for memory: two misses for each of two accounts.

## What was left

At the peak of `bench/peers`, in memory, the whole way from the socket to the sequencer and back is 11% of the machine. Of that, the filters for old retries take 2.7, finding accounts 1.8, the splice 1.1, the check 1.1, receipts 1.0, reading 1.0 and the parse 0.6.

- **Two parses could go,** for about 1% of the machine. The check could splice a second time in place of decoding, but would then share the splice's mistakes. The primary could trust a gateway's count, but its parse is what keeps an entry that no replica can execute out of the log.
- **The payload is still copied** out of its frame, which is 73 of the API's 84 bytes for a transfer, and 0.4% of the machine.
- **`NewID` takes 3%,** nearly all in `crypto/rand`. A generator in the process would repeat its ids in a cloned virtual machine.
- **The client's cost is for each request, and not each operation.** At the reference load its writes, reads and wake-ups are 16% of the machine, and making the calls is 1.3%. Only fewer requests would cut that, [at a price in latency](paced-batching.md).
