# One certificate's valid calls can take most of a replica's processors

**Status: fixed.**

**How it showed.** The manual warned of it. A certificate with many calls in progress had as many responses being encoded at once.

**Cause.** Each call through the RPC library is decoded and encoded on its own goroutine, and Go shares processors among goroutines, not among certificates. Readers of the log and [wide look-ups](ports-wide-look-ups-escape-the-quota.md) took turns, but smaller responses did not.

**Fix.** A certificate may decode as many requests at once as half of the processors, and encode as many responses (`internal/front/api/turns.go`). Its other calls wait without using a processor.
Each [class of size](ports-small-look-up-waits-behind-wide-ones.md) has those turns. The figures below were taken before the classes were added.
One set of turns for both stages was tried first, but slow encodings then kept the certificate's requests from being read.

One certificate kept 256 look-ups of 768 legs in progress, as JSON, for 4 s. These are single runs on four busy cores, with a stand-in for the replica.

| | Another certificate's look-up: median, and slowest | The first certificate's calls |
|---|---|---|
| Before | 144 ms; 552 ms | 2,005 |
| After | 6 ms; 47 ms | 2,369 |

**Test.** `TestOneCertificatesCallsLeaveAProcessorForOthers`, in `internal/front/api`, fails without the fix. It counts encodings, and not processor time.

**Cost.** A lone certificate whose work is nearly all encoding, or all decoding, gets half of the processors for it.

**Limits.** The batch stream, TLS and the methods' own work take no turns. So a certificate with many connections, or with calls of many sizes, can still keep the processors busy, which is [a known issue](ports-one-certificate-slows-the-others.md).
