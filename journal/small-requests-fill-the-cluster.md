# A client holds small batches back as soon as a queue stands

**Status: current.** A queue [now counts from 1.5 ms](reads-beside-a-busy-disk.md#what-made-the-tail).

## The problem

Between 21020fdc and 0286c766, the scenario `sale` got worse. Its steady p50 rose from 17 to 38 ms, and during the rebuild it refused writes, with gaps of 2 to 4 s.
Those were two faults.

## Latency was a queue of small requests

No replica used more than 3.3 cores, and the profile was flat: execution 16%, sessions 14%, searches 11%, maintenance 9%.
We had suspected the port's threads, the lock of balance reads and the look-ups. A run without look-ups was about as slow.

Little's law explains it. Each of 200 connections kept eight requests of each of three verbs in flight. That is 4,800 requests, and the machine serves about 125,000 a second: 38 ms.
A client held small batches back only once responses were 50 ms late. So any few hundred clients filled a cluster with small requests until about then, and any dearer request showed directly as latency.

These runs were unchecked, with 1 GB, on 32 cores whose host was busy. "Stolen" is the share of processor time that the host withheld.

| Rule | Steady p50 / p99 in ms (stolen) |
|---|---|
| Hold from 50 ms late | 168 / 1,024 (29%), 54 / 118 (13%), 107 / 225 (14%), 193 / 664 (15%) |
| Always aim at one request in flight | 40 / 94 (15%) |
| Always aim at two | 163 / 418 (18%) |
| One, and 12 processors for each replica | 69 / 179 (13%) |
| **Hold while the median response has queued for 5 ms, and for its base latency** | 23 / 52 (1%), 24 / 56 (1%), 26 / 55 (3%) |

The first three runs of the first row alternated with the last row, but the host favoured the last. One pair at 250,000 transfers a second, on 16 busy cores, gave 36 / 98 and 24 / 60.

A fixed aim of one is the single line `target = 1` in `ShouldSend`. It makes a lone client wait for half a round trip on an idle cluster, which is why the rule is adaptive.
The rule's cost is the same wait, wherever something other than requests doubles the median latency, such as a disk that has become slow.

## The gaps were thinning, and not the rebuild

Every follower stopped executing at once, about 19 s into the run, which happened to be when the copy was installed. We wrongly suspected the donors' disk budget, and then checkpoints.
Logging every slow job and every stall of the store showed neither, and the stops came again every 20 to 30 s, long after the copy.

Execution was waiting at a checkpoint for expired segments to be thinned. That is cheap for UUIDv7 ids, but only if they are dated within the past year.
The lab dated its ids on a fixed day, 2026-01-02, which had just become a year ago. So every transfer left a receipt.

The lab now dates ids six months back. That is a repair of the lab and no gain. Random ids do leave a receipt each, so thinning was made faster too.
