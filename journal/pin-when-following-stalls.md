# A copy pins its target when following stalls, and donors keep what it lacks

**Status: current.**

## The problem

A copy that follows the latest checkpoint fetches new records as history, which can be far larger than their log: 1.6 times with holds, and 25 times with captures from wide holds at version 7.
A pinned copy fetches them as log. But donors kept a pinned checkpoint's segments for only two seconds, so a pin had to wait for a moment from which it could finish.
Five estimates chose that moment and one of four orders of fetching. With holds and retention [no such moment came](bugs/storage-holds-with-retention-outrun-a-rebuild.md).

## The choice

1. The receiver measures what it fetches for each byte of log just to stand still. It follows while that gains at least half as fast as a pin would, and otherwise pins.
2. A pinned copy fetches the oldest segment first. Its polls say how many segments it lacks, and which entry. Donors keep those until their room is down to one more headroom, and the entry for 10 to 20 s. The lease is a file.
3. If disks lack room, the receiver names a rate for the log in its beacons, and the primary's credit enforces it. Writes keep an eighth of their rate.

One forecast is left: the log's rate at which the staged log fits the disk. It sets the limit of rule 3, and prefers following if that slows writes less.

Simulated seconds until the vote, where the link is a multiple of the log's rate:

| Load | Link | a5bef346's rules | Now |
|---|---|---|---|
| Holds, with 15 s of retention | 1.25 | none in 300 | 194 |
| The same, with no room on the donors | 1.25 | not run | 178, with slowed writes |
| Holds, without retention | 1.35 | 132 | 138 |
| Random ids, with 15 s of retention | 1.2 | 100 | 167 |
| Random ids, with 10 s of retention | 1.15 | 403 | 264 |
| Random ids, with 64 KiB of retention | 1.3, 1.6 and 2.2 | 59, 29 and 16 | 48, 25 and 19 |
| Memos, on a disk of 9 MiB | 1.25 | 117 | 138, with slightly slowed writes |

On real processes at version 7, with 4,000 captures a second from holds of 128 legs and a link of 2 MiB/s, the replica votes after 47 s, although both donors restart during the pin.
Rebuilds between this build and a5bef346 end in 19 to 20 s either way.

An ordinary rebuild keeps its order and its moment of pinning. These are alternating runs of `scenarios/targets/floor.toml`, in memory, on a shared machine whose load generator was saturated:

| | Before | After |
|---|---|---|
| Seconds until the vote | 20.9, 21.1, 20.9, 20.9 | 21.2, 21.4, 21.1, 20.7, 20.8 |
| p99 during the rebuild, ms | 22.8, 23.3, 23.6, 23.3 | 23.8, 25.6, 23.3, 24.6, 24.2 |
| p99 before the wipe, ms | 23.4, 22.0, 20.9, 23.6 | 21.9, 22.8, 22.5, 23.2, 22.8 |

The difference of a millisecond in p99 is less than the spread before the wipe. A quiet machine would have to settle it.

## What was not chosen

- **Always pinning at the start.** It is the simplest rule. But a copy of 2 TB would stage five hours of log and then execute it, and donors would hold five hours of expired history. It was not built.
- **Slowing writes for a link that is slower than the log.** Such a replica could not keep up as a voter, and one faulty replica must not set the pace.
- **Keeping the lacked log without a limit of time.** A receiver that gains nothing would hold thousands of log files open on each donor.

## What we got wrong

- **Measuring what each checkpoint adds.** That leaves out manifests and wasted downloads. With small checkpoints the copy seemed to gain 0.27 of the log's rate while it lost ground, and never pinned.
- **Letting the staged log fill the disk exactly.** The copy ran out of space with 50 kB to go. The staged log now gets two thirds of the room.
- **Slowing writes late.** With a limit only once half of the room was gone, a pin rarely seemed to fit. The copy followed for 200 s, with writes at 55 to 70%. It now pins at once, with writes at about 90%.
- **Ending the limit at the last pin, beside donors without room.** That pin's segments then expired. The limit now lasts until the install.
- **Keeping only the segments.** At 1.06 times the log's rate, a stall of a few seconds cost the log after the target, and so the whole pin. Donors now keep the lacked entry too. Of twelve runs at 1.04 to 1.1 times, on disks of 10 to 13 MiB, eleven end within 360 s. In the twelfth, the copy reached no more than the log's own rate, so it slowed no writes, and the state outgrew the disk.
- **A time left from the last second's rate.** On a narrow link it swung between 30 s and 50 minutes. It now uses the mean of 30 s.
