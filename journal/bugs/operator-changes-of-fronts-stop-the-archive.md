# Forty changes of fronts on a quiet cluster stopped the archive for good

**Status: fixed.**

**Found by** an independent check of the operator's tools.

**How it showed.** `backup` never succeeded again, and `restore`, `archive repair` and a new archive all failed at one descriptor, which status called damaged.

**Cause.** Each change put the whole table of fronts, of up to 64 KiB, into the timeline of terms. A segment's descriptor repeats every change since the previous record, so it had 1.2 MB. The reader stopped at 1 MiB, and the checksum failed.

**Fix.** A descriptor is read whole, up to a bound that no writer can reach. The stuck descriptor was always intact, so an archive recovers once its replicas run this build. From cluster version 8 the timeline also leaves the fronts out, which keeps them from multiplying in every manifest. The first form of this fix made each old read allocate 2 GiB, because the cache of old reads sized its buffer by the bound.

**Test.** `TestChangesOfFrontsNeverStopTheArchive`, at versions 7 and 8.

**Cost.** One rule of version 8. The timeline keeps its entries from version 7 until their history is thinned.
