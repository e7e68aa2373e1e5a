# A flipped bit can change a gRPC or JSON answer, or a page of history

**Status: partly fixed.** Requests of the Python and Java clients are now covered. Answers are not.

**Found by** an independent review of [the limit on corrupt memory](protocol-flipped-bit-gives-wrong-receipt.md#what-remains).

**How it showed.** Our own Python and Java clients sent no checksum. So an id that flipped in a server's network buffers was a new payment. An answer that flips as it is encoded can call an applied payment declined.

**Cause.** The proof behind that limit holds only for a caller that brings no checksum, and a unary call had no way to bring one.

**Fix.** A unary call may have the header `Ledgerlog-Crc32`, and both clients send it (`internal/front/api/callerchecksum.go`). The server verifies it after computing its own first checksum, and ties the RPC library's copy to the verified bytes.

| Option | Result |
|---|---|
| A field in the message | Servers of a5bef346 refuse a write with an unknown field, so a new client would fail during an upgrade. |
| A header with CRC-32C, as in the batch stream | Python's standard library has none. |
| **A header with zlib's CRC-32** | Chosen. An older server ignores it. |

**What remains.** None of these is proven impossible, and none has been built.

- *Answers.* A checksum of the encoded answer would cover the buffers, but not the conversion and encoding before them, which is where the marked test flips its bit. Each answer would have to be made twice from the sealed receipts, as the batch stream's is.
- *The arithmetic of a page of history,* and the request for a page once it is being decoded. A second replica would have to repeat each page, which doubles its cost.
- *A gateway's flag that an attempt is in doubt.* A committed write may then be called refused. Its retry still pays once.

**Tests.** `TestACallWithACRCIsRefusedIfItsIDFlipsBeforeItIsDecoded`, `TestAGRPCCallIsServedOnlyIfItMatchesItsCRC` and `TestAClientSendsTheCRCOfItsCall`. `TestAReceiptThatFlipsAsItIsEncodedIsNotSent` is expected to fail.

**Cost.** Two more CRCs of a call that has the header. Such a call misses the port's cache of headers, and a `Transfer` misses its fastest decoder. Other calls pay for one more search of their headers.
