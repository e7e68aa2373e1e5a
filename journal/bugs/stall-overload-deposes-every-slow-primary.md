# If every replica is very short of processor time, an overload deposes one primary after another, and no write is answered for over five seconds

**Status: fixed.**

**How it showed.** In one run of `promises/calm-after-overload` at bb8dd17, no write was acknowledged for 6.5 s, mostly with all five replicas up. That run was never traced.
So its faults were tried in the simulator, with each follower paused in turn, and with several timings, loads and bottlenecks. With links, disks or execution as the bottleneck, the longest gap is about a second. With processors it is far longer:

| Each processor sends and receives | Longest gap at bb8dd17 | Before the fix |
|---|---|---|
| 35 Mbit/s | 1.3 s | 0.8 s |
| 18 Mbit/s | 5.5 s, with up to 15 primaries in 21 s | 2.8 s |
| 12 Mbit/s | 8.3 s | 5.2 s |
| 9 Mbit/s | over 5 s | 6.8 s |

The overload alone causes these gaps, and the restart and the pause add little. This is a likely cause of the real gap, but that is not proven.

**Cause.** The primary's window is 0.8 s of work, and it may propose all of that at once. If its processor is the bottleneck, sending that burst to four followers takes longer than an election timeout.
The next primary has earned a window as a follower, and does the same. At 9 Mbit/s some entries were also [dated early](clock-stalled-primary-dates-entries-early.md), which is fixed.

**What was tried.** Each turn of the loop proposed at most an eighth of the window. The gap at 9 Mbit/s fell to 3 s at most, but at 5 Mbit/s it was still 6 s.
That only moves the limit, and it makes entries smaller in every cluster, so it was not kept.

**Fix.** [One window](../one-window.md) begins each view in slow start, and is proposed a sixteenth at a time. That page has the figures.
At 2.7 Mbit/s primaries still change, and one gap of four was 5.3 s. Merely receiving what the gateways forward then takes about an election timeout.

**Cost.** After a failover between sites 80 ms apart, the slowest write takes about 40 ms longer.

**Tests.** `TestWritesGoOnIfThePrimaryRestartsAndAFollowerPausesUnderOverload` has the schedule at 18 Mbit/s. It fails at bb8dd17 and passes now.
`TestWritesGoOnUnderOverloadIfEveryProcessorIsVerySlow` has it at 9 and at 4.5 Mbit/s. `TestAnOverloadOfEveryProcessorChangesNoPrimary` has the overload alone.

**Review, before the fix.** At 18 Mbit/s the gap is chaotic. An independent review saw over 5 s after a small change in the timing of probes, with three new primaries in a row stepping down before their first commit.
A new primary now has the longest timeout from a quorum's first answer until that commit. Over 16 timings, the longest gap was then 1.7 to 4.4 s, so the margin is still small.

**The rest of the cause.** Another change of timing gave a gap of 8.6 s. The first window looked guilty, but a trace showed one batch of 222 KiB, which a gateway had joined from many requests during one long turn.
A batch cannot be divided, so it passes any window. Sending it to four followers took 1.7 s, and the gateway offered the same batch to each new primary. A gateway now joins requests only up to 32 KiB.

| The limit, at 4.5 Mbit/s | Timings | Longest gap | Timings with an election beyond the one for the kill |
|---|---|---|---|
| 256 KiB | 32 | 8.6 s | 16 |
| **32 KiB** | 64 | 2.2 s | 0 |
| 16 KiB | 64 | 1.1 s | 0 |

We took the larger of the two, because each batch costs the primary a little at the peak. One request of that size still has the old effect.
