# Python's `tail` gets nothing, and reports nothing, from a slow bucket

**Status: open.**

**Found by.** A review of a5bef346, confirmed on real processes.

**How it showed.** A bucket answered every read after 6 s. A tail from expired history gave no record and no error in 150 s. `ledgerlog tail` got the first record in about 30 s.

**Cause.** The first page needs about five reads of the bucket, and `ledgerService.Tail` sends no heartbeat meanwhile. Python gives up after 10 s of silence, as ledger.proto advises, and begins again.

**Possible fix.** None has been tried. Send heartbeats while a page waits for the archive.

**Test.** `TestATailSendsHeartbeatsWhileItAwaitsASlowPage`, in internal/front/slow_page_test.go, is expected to fail. It shows the silence at a front whose pages are delayed, without a bucket or Python.
