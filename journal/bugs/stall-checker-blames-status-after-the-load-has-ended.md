# The lab's checker said that status lied, when an overload ended with refusals and the cluster was then idle

**Status: fixed.**

**How it showed.** `hostile/straggler` was reported as broken: a replica said "available" for five seconds, "but it failed 10 writes, and no replica acknowledged any".
Those were the load's last ten writes, refused within 50 ms of the last receipt. Nobody sent a write after that.

**Cause.** `checkAvailability` asked only whether the count of failed writes had risen at any time in the five seconds.

**Fix.** Failures in the first second after the last receipt no longer count. Any later failure still does, even if the clients give up before the five seconds have passed.
A simpler rule, that writes must still be failing at the end, would have missed that case.

**Tests.** "An overload ends with refusals" in `TestAcceptsStallsThatBreakNoPromise`, and "available, until the clients have given up" in `TestRejectsMutatedHistories`.

**Review.** An independent review found that the excuse was too wide. It also covered a cluster that went on refusing writes, if only this replica's own failures had stopped.
It now holds only if clients send no write after that second. "Available, while other replicas refuse" in `TestRejectsMutatedHistories` failed before.

**Cost.** None.
