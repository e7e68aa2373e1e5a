# Wide holds stopped writes on a small disk that was mostly free, and status advised less history

**Status: partly fixed.** Found by an independent check. It lost no write.

**How it showed.** 6,080 open holds of 256 legs made a disk of 250 MB refuse writes with 191 MiB free. Status advised keeping less history, which frees no holds. In the simulator, 1,646 such holds stop writes on disks of 16.8 MB that have 12.8 MB free, and 0.16 MB of history.

**Cause.** Every checkpoint stores the open holds, and a cut stores them again. `internal/replica/headroom` reserves two checkpoints in the floor, and two more in the ballast. So the headroom grows by eight times the holds' size. Status did not know what the headroom was for, and the manual did not say.

**Fix.** A replica reports the part of its headroom that is for checkpoints. If that exceeds the retained history, status gives both sizes, and advises adding space. The manual gives the holds' share.

**A second fix: three copies, and not eight.** The floor and the ballast each hold one copy, since the second of two checkpoints shares what the first has written. The third copy lets an ordinary checkpoint
write the holds again without touching the floor. A cut is charged for its own copy: as a surcharge until it is executed, and in the headroom until it is written. So a cut that does not fit gets `NO_SPACE`, while payments go on.
A follower with a smaller disk than the quorum's may still be sent such a cut. It begins no checkpoint whose copies do not fit, and is `full` meanwhile.

| Disk in the simulator | Holds at which writes stop | Free then, with the ballast |
|---|---|---|
| 16 MiB, before | 1,627 | 76% |
| 16 MiB | Over 3,000, where the test ends | |
| 14 MiB | 2,754 | 60% |
| 12 MiB | 2,260 | 61% |
| 8 MiB | 1,217 | 60% |

**What remains.** A disk takes twice the holds. But one that holds little else still refuses writes with three fifths free, or 37% as `df` counts. Two copies would bring that to about half, by arithmetic.
That was not built: near the limit every checkpoint would then dip below the floor, on all replicas at once. To go lower, a checkpoint must have a bound on the rows that it writes again.

**Tests.** `TestWideHoldsStopNoWritesOnADiskThatIsMostlyFree` passes, because its 3,000 holds now fit. `TestWideHoldsThatReachTheLimitHaveUsedHalfTheDisk` goes on to the limit, and is expected to fail.
`TestACutThatDoesNotFitIsRefusedWhilePaymentsGoOn` and `TestAFollowerWaitsWithACutThatOnlyItsPeersHaveRoomFor` cover the cuts.
`TestLessHistoryIsAdvisedOnlyIfItMakesRoomBesideWideHolds` now has a smaller disk, and demands that writes stop.

**Cost.** Payments that a gateway has batched with a refused cut are [sent again](refused-cut-takes-payments-with-it.md). After another program has filled a disk, the ballast covers one checkpoint of the holds, and a second waits for space.
