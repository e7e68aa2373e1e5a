# Status and two alerts forecast a full disk, although retention will stop the growth long before

**Status: open.**

**How it showed.** [The page on disk space](../../docs/disk-space.md#the-forecast) admits it, and an independent check ran it in the simulator. With disks of 200 MiB and 20 MiB of retention,
status said that every disk would be full, and advised keeping less history. `LedgerlogDiskFullWithinHours`, which pages, reads the same number. An operator who follows that advice shortens the duplicate window for no reason.

**The cause.** `diskSpace.updateReport` in `internal/replica/space.go` extends the last hour's growth in a straight line. [The outlook](../../docs/sizing.md#the-outlook) knows where retention ends the growth, but the forecast does not use it.

**The fix.** None has been tried. The forecast could count the replica's own growth only up to the outlook's final size, and other programs' growth in full.

**The test,** expected to fail, is `TestStatusForecastsNoFullDiskIfRetentionFits` in the simulator.
