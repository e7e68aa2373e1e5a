# After a `member remove`, `ledgerlog dev` never says "Ready" again, and two minutes after each start it stops the healthy cluster and exits with 1

**Status: fixed.**

**How it showed.** After its standby had been removed, `ledgerlog dev` said "only 3 replicas became ready".

**Cause.** It waited for every slot in the cluster file.

**Fix.** It leaves out the slots that a ready replica reports as removed.

**Test.** `cmd/ledgerlog/testdata/dev-after-removal.txtar`.

**Cost.** None.

**Review.** An independent review saw the test fail without the fix.
