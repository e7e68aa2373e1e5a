# Status and two alerts forecast a full disk, although retention will stop the growth long before

**Status: fixed.**

**How it showed.** The manual admitted it, and an independent check ran it in the simulator. With disks of 200 MiB and 20 MiB of retention,
status said that every disk would be full, and advised keeping less history. `LedgerlogDiskFullWithinHours`, which pages, reads the same number. An operator who follows that advice shortens the duplicate window for no reason.

**The cause.** `diskSpace.updateReport` in `internal/replica/space.go` extended the last hour's growth in a straight line. [The outlook](../../docs/sizing.md#when-disks-fill) knows where retention ends the growth, but the forecast did not use it.

**The fix.** `headroom.Trends` follows the growth of history beside that of the disk. The straight line holds until history reaches the outlook's final size. After that, only growth that history cannot explain goes on.

**The tests** are `TestStatusForecastsNoFullDiskIfRetentionFits` in the simulator, and `TestTheForecastEndsTheGrowthOfHistoryAtItsLimit` in `internal/replica/headroom`.

**The cost.** While history is growing, another program that writes slowly is reported later, if the disk would outlast that growth.

**Review.** An independent review found that the fix could hide a disk that really fills. With a limit on age, the outlook multiplied the last day's pace by that age. After an import, or any busier days,
history was already beyond that size and still growing, so the forecast said "never". The outlook now adds what will be written before the oldest history expires, and history that grows beyond its limit
is extrapolated in a straight line. The tests are `TestTheForecastCountsHistoryThatWasWrittenAtAHigherPace`, and a new case in the test above.
