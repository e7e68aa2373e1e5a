# One certificate could take every place for reading ahead, and can still keep the processors busy

**Status: partly fixed.** The places are shared. The processors and new connections are not.

**Found by** [a check of the stated limits](../checks/limits-that-were-never-run.md), and a review of it.

**How it showed.** Eight long statements of one certificate left no other a page that was read ahead. Beside 128 connections that sent pings without a pause, another certificate's median write took 37 ms in place of 0.2 ms, although none failed.

**Cause.** The places went to whoever came first. The port's threads take turns among connections, and [only the RPC library's work](ports-one-certificate-takes-the-processors.md) takes turns among certificates.

**Fix.** A certificate may hold only as many places as are still free. There are now 16, so a lone certificate still gets eight.

**What remains.** Sharing the threads by certificate needs a queue for each certificate on the path of every call. That has not been built.
A flood from a client's own address can still break its new connections. Before the handshake ends, the address is all that tells two callers apart.

**Test.** `TestAPageThatIsReadAheadGoesOnceToTheReaderOfItsToken`. What remains is a matter of timing, and has only that check's measurement.

**Cost.** Up to 8 MB more in pages that wait for their readers.
