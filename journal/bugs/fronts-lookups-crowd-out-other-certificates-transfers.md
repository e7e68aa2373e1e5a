# Through a front, one certificate's look-ups fail other certificates' transfers

**Status: open.**

**Found by** an independent check of fronts.

**How it shows.** The front's link to its replica has 100 Mbit/s, and one certificate repeats `BatchLookup` of 1,024 ids. With long memos, 4 to 21% of another certificate's transfers missed a deadline of 1 s. With transactions of 256 legs, over 60% did, and the front lost its lease on the revocations and refused everyone. At a replica, over the same link, none failed. Large `Submit` calls do the same.

**Cause.** Look-ups, writes and the poll of the revocations share the connection `Front.main`, first in, first out. `admission` counts look-ups in ids, although a record has up to 27 KB, and reacts only to successes.

**Possible fix.** Give look-ups and the poll their own connections. Limit the bytes in flight, and send tenants' calls in turn. No fix has been tried yet.

**Test.** `TestATransferDoesNotQueueBehindAnotherCertificatesLookUps` in `internal/front` is expected to fail. It counts the bytes that cross a thin link before a transfer's answer.
