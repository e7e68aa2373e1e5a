# A few ids with false times could make every later id read hundreds of the index's runs

**Status: fixed.**

**How it showed.** A review had suspected `simplified` in `internal/storage/idindex/timeline.go`, and a scale model confirmed it. One UUIDv7 in 200 was dated at random within a later day.
When that day came, each honest id made 129 reads, where it had made none. That lasted until the whole index had been compacted, which at 2 TB is hundreds of gigabytes. Scattering is not needed:
with one false time in every run, an id from that second checked 451 runs. No answer was wrong. Times that were scattered from the present on, or over all of time, cost at most 9 checks.

**The cause.** Compaction went only by the runs that the newest ids check. Time-ordered ids check almost none, so up to 640 runs stayed apart, with no filters in memory, whatever times they held.

**The fix.** Each new run's timeline is compared with the others'. If more than 16 overlap it, they all count as often checked, and are compacted or split in advance (`markSharedTimes`).
In the same model an id then checked at most 20 runs, and made fewer than 5 reads. That is a sample and not a bound: runs pile up while a split uses the pacer's credit, and the review saw 49 with a variant of the rule.

**The test** is `TestIDsWithFalseTimesCannotMakeLaterIDsCheckEveryRun`, for an index that execution built and for one that a rebuild built.

**The cost.** While such ids arrive, the index writes about twice as much as for honest UUIDv7s, and less than for random ids. An index that already holds such runs is compacted once after the upgrade. No format changes.
In the scale model of 34 billion ids, a rebuild writes 105 bytes for each id in place of 47, if a tenth of the ids are sent up to a day late. The figures for honest UUIDv7s, and for half random ids, did not change.

**Review.** An independent review found that the marks made compaction urgent, and so unpaced. One batch with a hundred late ids, each from the time of another run, marked every run, and the whole index
was rewritten at once, on the log's disk. While the index serves, the marks now cause only paced compaction, also after an upgrade: `TestOneSegmentWithLateIDsStartsNoBurstOfCompaction`.
Such a batch still has the marked runs rewritten, at no more than the rate that random ids cause.

The fix also made `TestAgainstModel` fail under `-short`, because none of its first 12 seeds reached a shortened run any more. A short run now plays those 12, and then goes on until it has reached every path.
