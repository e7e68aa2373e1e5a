# On a link of 1 Mbit/s, the Python and Java clients resend one batch until its writes time out

**Status: open.**

**Found by.** An independent check of the clients at a5bef346.

**How it showed.** 4,000 transfers needed 4 s of the link, and had 30 s. Between 1 and 1,494 got a receipt. At 2 Mbit/s all did.

**Cause.** A batch takes up to 256 KiB, and each attempt has 2 s, which include the upload. Neither changes after a timeout. [The Go client had the same bug](client-slow-link-livelock.md).

**Possible fix.** None has been tried. After a timeout, halve the batch or lengthen the attempt.

**Test.** `TestAThinClientsWritesCrossAThinLink`, in clients/open_thin_bugs_test.go, is expected to fail. It needs `clients/run`.
