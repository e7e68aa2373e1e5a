# A replaced machine counted as a holder of a roll call's entry, and a later cold start lost writes

**Status: fixed.**

**How it showed.** An independent review found it in the simulator and in the specification. After a power cut, a machine that had been replaced answered the roll call, and two members were cut off
just after they had answered. The entry, and then writes, committed on the other two and the old machine. With `cold_start_wait`, the two that were cut off then went on with the new machine. No disk had forgotten anything.

**Cause.** A replaced disk did not count toward a complete call, but the call's entry still seated it. It then counted as a real holder, although the last roster named another disk in its slot.
It is the sibling of [the blank stand-in](protocol-blank-stand-in-loses-write.md). No run of the specification had two machines in a slot, two roll calls and four entries.

**Fix.** A roll call treats a replaced disk as blank throughout. The disk gets its seat afterwards, from a quorum of voters. That now goes for [`resume`](protocol-resume-counts-a-replaced-disk.md) too.

**Test.** The script `replaced-machine-holds-the-entry`, and the specification's `forks-replaced-is-seated` and `forks-replaced-and-cold-4-2`.

**Cost.** After a cold start, such a machine votes a moment later.

**Review.** The simulator's check of quorum intersection still took such a disk for one with history, and so failed a sound run, in 1 seed of 1,500. It now follows the specification, but only where a majority of the members really hold the entry.
