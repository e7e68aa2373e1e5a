# The quick promise check was inconclusive after the new flow control, index and membership

**Status: superseded.** The code has changed since, and [later checks](../README.md#checks-of-the-promises) followed.

We ran `scripts/promise-check --quick` twice at 01fdf2e, on one machine with 32 cores.

The first run filled the machine's own disk, on which a build cache had left 29 GB. Two scenarios then had writes refused for want of space, which the
checker reported as broken promises, and we stopped the run. The quick check now needs over 40 GB.

The second run had room, and took nine minutes. Of its 32 runs, 28 passed, with 58 million receipts and none lost, and all three planted faults were caught.
`standby` (with 2 GB), `membership`, `cold-start-short`, `three-old-images` and `rolling-upgrade` were among those that passed.

**`hostile/full-disks` was inconclusive.** It broke no promise, but no write was refused for want of space, so it did not test what it is for.
We have not traced why, and have not changed the scenario.

The quick check has no case for the promise of progress. `retry-storm` and `noisy-neighbour` are only in the full check, and [both fail](../overload-on-shared-links.md).
