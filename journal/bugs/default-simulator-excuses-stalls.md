# The simulator's seeds excused, or never reached, the stalls of healthy replicas

**Status: fixed.**

**How it showed.** An independent fuzzer kept at most two of five replicas faulty, and demanded progress while the faults lasted. It found [a stall](default-needless-roll-call-stalls-four.md) in 200 seeds that our own had never reported.

**Cause.** The seeds asked for progress only after healing every machine, or of a quorum that had kept its seats. A run in which a healthy voter lost its seat was excused, although that loss is how these stalls begin.

**Fix.** A new phase of the ordinary seeds (`internal/testing/sim/outage.go`) starts from a healthy cluster of any size, with its standbys and automatic swaps. It keeps at most f replicas faulty, cuts single links,
and adds outages in which no part has a quorum. A write must commit, and a healed replica must vote again, while the other faults last. The check of a grey primary has lost the excuse too.
The phase at once found that [too short a `vacate`](protocol-short-vacate-swaps-for-ever.md) let a primary take a healthy seat.
The check of a grey primary found that [late messages from a dead process](protocol-dead-process-unseats-a-voter.md) could do so too.

**Test.** `TestSeeds`, which also requires that the phase be reached.

**Cost.** The seeds take about a tenth longer.

**What remains.** The check of a bare quorum after *unbounded* faults still excuses a lost seat, since more than f replicas may have been faulty. The new phase has no operator's changes of members, and no full or slow disks,
and its load pauses while progress is demanded. Only 1% of voters' acknowledgements are checked against the disk in seeds; scripts check all.
