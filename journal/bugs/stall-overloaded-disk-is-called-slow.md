# One of several equally overloaded disks was called slow after a single long flush

**Status: fixed.**

**How it showed.** With three equally overloaded disks, one point of `-grey-sweep` found the fault `disk` after 27 s. That replica sent its clients to others that were no better.

**Cause.** A replica compared its latest wait with the worse of its peers' latest waits and their long averages. Overloaded disks stall in turn, so one long flush was enough.

**Fix.** The fault begins only if the replica's own long average is three times the quorum's figure too.

**Tests.** `TestOneStallAmongEquallyOverloadedDisksIsNoFault` in `internal/replica/health`, and `TestOverloadChangesNoPrimary` with `-grey-sweep`.

**Cost.** A disk that has hung is called slow about 0.4 s later, and a disk that is only four times slower than its peers some seconds later. A primary whose disk stalls while the others commit hands over as soon as before.
