# A salvaged log inherited the segments that its predecessor had disputed

**Status: fixed.**

**Found by** an independent check of the operator's tools.

**How it showed.** A cluster disputed a test copy's uploads, let its own records expire, and was salvaged. A look-up then called a confirmed payment absent, and old reads gave the copy's records.

**Cause.** A new log took everything under its predecessor's id, through the last shared position. But that archive may hold another branch.

**Fix.** The origin now records what the log shares with that *archive*. The first upload judges it as an audit would: by comparison, by disputes, and from cluster version 6 by what
the predecessor had verified or announced. A restore vouches for all that it has read. Reads, verification and restores all follow the origin.
A dispute now names the first foreign segment, where it could name a later one.

**Test.** `TestASalvagedLogInheritsNothingFromAnotherBranch`, in `internal/replica/archiver`.

**Cost.** At version 5, a new log that holds no segment to compare inherits nothing beyond a dispute, even from the archive's owner. `restore --log` still reaches that history.
