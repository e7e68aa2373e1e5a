# A rebuild at 1.6 times the log's rate could lose ground for as long as the load lasted

**Status: fixed.**

**Who found it.** An independent check of rebuilds.

**How it showed.** One replica was wiped under 3,000 transfers a second with random ids, and its copy was limited to 1.6 times the log's rate. With checkpoints every 256 KiB, segments of 64 KiB and 15 s of retention,
the bytes left grew from 1.2 MB to over 6 MB in 150 s. Nothing was lost.

**Cause.** A pinned copy fetched its missing whole segments first, and only then staged the log. In the simulator those segments took three of the under four seconds for which donors kept that log.
So the copy lost each of its 17 targets, although the segments would have stayed for 15 s.

**Fix.** The copy fetches first what donors will drop first. It stages the log from the moment of the pin, if the rest of the link will bring the missing segments before they expire.
With only a few checkpoints of retention the segments still go first.

**A later fix.** With only a few checkpoints of retention, and a link of 1.1 to 1.25 times the log's rate, neither order fitted. Such a copy [still lost every target that it pinned](storage-short-retention-still-loses-the-pin.md).

**Test.** `TestARebuildEndsAlthoughManySegmentsAreRetained` in the simulator, at 1.4 times the log's rate.

**Cost.** None.
