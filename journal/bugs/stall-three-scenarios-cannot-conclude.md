# Three scenarios ended as inconclusive through faults of their own, so the promise check could never pass

**Status: fixed.**

**How it showed.** `grey-primary` with 3 or 7 replicas, and `hostile/bad-sectors` with 7, waited for a minute with every replica voting, and gave up.
`hostile/full-disks` found no refusal in its phase `refusing`.

**Cause.** The first two waited for `voters == 5`. The third began its phase two seconds after the first refusal. But the next trim of the log frees room for some seconds of writes,
so both the phase and the power cut could fall where the disks were not full.

**Fix.** The first two wait for `voters == replicas`. The third waits until writes are refused again, twice, before its phase, and cuts the power only while they are refused.
No target, load or seed has changed.

**Tests.** The scenarios themselves. `TestEveryCaseCanBeRun` now rejects a case that runs with several sizes and waits for a fixed number of replicas.

**Cost.** `hostile/full-disks` takes about ten seconds longer.
