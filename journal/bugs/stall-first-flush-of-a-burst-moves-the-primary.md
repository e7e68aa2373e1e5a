# Among equally slow disks, the first to stall after a lull lost its primary

**Status: fixed.**

**Found by** seed 48 of `TestScoreOfNeedlessViewChanges`, at 02cad75c.

**How it showed.** A primary handed over because "its disk lags the others'", although all seven disks were within a quarter of each other.

**Cause.** Under load every disk stalled for 300 to 460 ms in turn. The peers report an average of their waits, which fell to 40 ms in a lull of a few seconds. In the next burst the primary's disk stalled first, for 440 ms, which is over ten times that average.

**Fix.** A stall must also be three times the longest that a quorum has lately waited. That peak fades over about half a minute.

**Test.** `TestAStallThatAQuorumHasLatelyHadDeposesNoPrimary`. The view now changes in none of the score's 80 runs, and 4 of the 150 random grey faults miss their bound, where 8 may.

**Cost.** Just after a quorum's disks have stalled, a primary whose own disk hangs hands over after up to 1.2 s, and not 0.4. Commits go on meanwhile if the followers make a quorum.
