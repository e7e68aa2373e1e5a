# Over HTTP/2, curl often reported a broken connection in place of a refusal

**Status: fixed.**

**How it showed.** An independent review sent a transfer with curl 7.88 and no certificate. In 27 of 60 calls, curl reported "Transferred a partial file" and not the answer that says which certificate is needed.
Before [package `h2` served such callers](ports-strangers-leak-memory-for-five-minutes.md), it did so in none of 60. With a certificate of the wrong role, 10 of 60 calls had failed in a similar way even then.

**Cause.** The server refused a request as soon as it had the headers, and then reset the stream to say that it needed no body. The protocol allows that, but this curl discards the answer if it has not yet sent the body.
Without the reset, it sometimes waits for ever. Our tests used Go's clients, which accept both.

**Fix.** A request that declares a body of at most 4 KiB goes to its handler only once the body has arrived, or the 10 s for that have passed. All 180 calls of three kinds then got their refusal.

**Test.** `TestASmallRequestIsRefusedOnlyOnceItsBodyHasArrived` in `internal/front/h2`.

**Cost.** One timer for each such request. No format changes.

**What remains.** A larger request can still be refused before its body has arrived, and this curl may then show a stream error. `--http1.1` avoids that.
The refusal is sent whole, as RFC 9113 section 8.1 prescribes, and the write is not carried out. Waiting for large bodies would let strangers hold memory.

**Review.** The wait exposed [another bug](ports-http2-never-sends-100-continue.md).
