# The promise check's planted unsynced log lost no write

**Status: fixed.** Found by [the whole promise check](../checks/whole-promise-check-of-175f6a93.md).

**How it showed.** `planted/log-is-not-synced` was missed. After the first power cut, all five replicas counted as blank, and the cluster stalled.

**Cause.** The control file names the log's newest file and its size, and the mutant still synced the control file. So each start found that file blank or short, and knew that it had lost writes. The product was right to stall.

**Fix.** The case now plants `log-is-not-synced-or-recorded`, which also leaves the newest file out of the control file. The scenario, its timing, the checker and the simulator's mutant are unchanged.

**Test.** `scripts/promise-check --only planted/log-is-not-synced`. It was caught in six runs of six.

**Cost.** None.
