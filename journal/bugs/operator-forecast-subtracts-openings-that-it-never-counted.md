# Openings with UUIDv7 ids hid the growth of kept receipts from the forecast

**Status: fixed.**

**Found by** an independent check of [an earlier fix](operator-forecast-takes-openings-for-the-pace.md).

**How it showed.** After 30,000 such openings and 27,000 transfers with random ids, status forecast no growth.

**Cause.** Every opening was subtracted from the share of records that leave receipts. Until history has expired, that share counts no UUIDv7.

**Fix.** Openings are subtracted only from the share of their own kind of id. A sample of the newest accounts gives the mix.

**Test.** `TestOpeningsWithUUIDv7sHideNoReceiptsOfTransfers` in `internal/replica/headroom`.

**Cost.** A forecast reads up to 251 accounts' ids.
