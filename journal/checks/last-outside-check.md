# The last outside check lost no write, and two of its four runs failed other rules

**Status: current.**

All runs are of 34d7b71a, each with a new seed, and beside a whole run of CI at a load average of 170 to 200. The one later change to the product, 28aff878, affects only what status reports.

## The outside checker

| `blackbox/run -seed` | Writes acknowledged | Faults | Verdict |
|---|---|---|---|
| `9401 -every` | 289,349 | 319 | passed |
| `9402 -every -retain 30s -dated-ids` | 290,350 | 290 | **failed** the rule `status` |
| `9403 -archive` | 49,820 | 110 | **failed** the rule `watermark` |
| `9404 -retain 30s -earlier` with 21020fdc | 66,963 | 92 | passed |

Writes always resumed within 3.7 s. Porcupine left two of 14,068 groups undecided.

**9403 was the checker's fault.** It wiped a replica together with its watermark. The replica rightly rejoined, and wrote a new watermark, which the checker took for the old one.
5ce0c8db looks for the watermark before the replica starts. We then played only that episode, once, and it passed.

**9402 is not mended.** Status said twice that the cluster took no writes, although no gap between receipts reached 250 ms. The first answer fell in a true handover.
The second came 0.3 to 0.5 s after the new primary took office. It named that primary, but showed all four followers as electing, although three of them had by then reported that they followed.
Status takes roles from beacons, so we suspect beacons that were late on the busy machine. But one follower did report electing again at that moment, and the record cannot settle the cause.

## The independent recorder

[Its seven runs](last-independent-check.md) were repeated with seeds 9211 to 9216 and 9218. They checked 868,101 receipts and 1.6 million look-ups through 234 kills, 475 pauses, 99 wipes and 5 restores, and found no violation.
Writes always resumed within 2.6 s, and all seats returned within 3.4 s.

## What CI found

**Status called an idle, sound cluster stalled,** once, just after a revocation and a backup. Any batch that waited began or prolonged a stall, but only the answer to an operation ended one.
So changes of settings that came under 2 s apart added up, if each spanned a tick. We found that cause by reading. Since 28aff878, a brief wait that had no operation is forgotten when it ends.
