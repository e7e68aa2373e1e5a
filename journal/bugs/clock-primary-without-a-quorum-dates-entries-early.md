# A primary whose quorum was frozen dated receipts early, although every clock was right

**Status: fixed.**

**How it showed.** The promise check froze three of five replicas on a very busy machine. From 0.9 s after the freeze the primary dated its entries 1 ns apart, up to 155 ms before their writes were sent.
[The promise](../../docs/guarantees.md#clocks) is 0.1 s. Those entries committed once the three ran again. Only the time on receipts was wrong, and 862f73da has the same bug.

**Cause.** A peer's reading counts for two election timeouts, and without f+1 readings the cluster time stands still. That assumed that the primary would have resigned by then. But jitter stretches the election timeout to three times its setting.
[The earlier fix](clock-stalled-primary-dates-entries-early.md) covered only a stall of the primary itself.

**Fix.** One rule now covers a gap in the readings, whoever stalled (`readingsMayBeOld` in `internal/replica`). A primary proposes no write while fewer than f+1 clocks count, nor until a quorum has answered a read that began after the gap.
The second half is needed because a frozen follower may have read its clock before the freeze, and sends that reading first.

**Test.** `TestAPrimaryThatOutlastsItsQuorumsReadingsDatesEntriesCorrectly`, which fails without either half.

**Cost.** A primary that keeps its place through such a gap holds writes for one more round trip.
