# `certs revoke` did not wait for a front that it had not heard of

**Status: fixed.**

**Found by** an independent reading of the code, and then shown with a paused front.

**How it showed.** The last front had been removed, but still ran. A revoked certificate read a payment there that was made after `certs revoke` had returned.

**Cause.** The command skipped the fronts' lease unless the log or the cluster file named a front. But any front with a valid key serves reads.

**Fix.** The command always waits out the lease, and says "Revoked" only then. Refusing the reads of unnamed fronts would have stopped every reader behind a front after a restore, which drops the table.

**Test.** The script `runbooks`, whose cluster has no front.

**Cost.** Every `certs revoke` takes three seconds.
