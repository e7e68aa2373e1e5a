# While the archive was unmounted, a look-up called an archived payment unknown for good

**Status: fixed.**

**How it showed.** An independent check of the archive replaced the archive's directory with an empty one, after a read had filled the replica's cache. The look-up of a paid id then said "id expired", and not to retry. Lost descriptors had the same effect.

**Cause.** The search by time took an empty listing for proof that no such segment exists. The one record that was read afterwards came from the cache, so nothing met the outage.

**Fix.** The search reports the positions that it found absent next to its result. Every absence, in a search by time or by position, passes through `Reader.checkGivenUp`. That function demands the archive's mark, and a gap for every position that the log or the bucket calls archived.

**Test.** `TestAWarmCacheHidesNoAbsence` and `TestALostEndOfTheArchiveIsNotExpired` in `internal/archive/history`.

**Cost.** A search by time that ends at a gap, or at the end of the archive, makes several more requests.
