# One damaged origin of an earlier log stopped every read of history from before version 7

**Status: fixed.** Found by an independent check of restores and imports. It was caused by 751a4810.

**How it showed.** All such reads got `NOT_READY` for good, although their segments were intact.

**Cause.** Those reads wait for the backfill of hashes, and the backfill gave up on any error in the chain of origins.

**Fix.** The backfill takes in what the nearer logs hold, as an old read does. It reports the damaged origin only if nothing else is left and earlier history is still without hashes.

**Test.** `TestADamagedOriginOfAnEarlierLogStopsNoBackfill` in `internal/replica/archiver`.

**Cost.** If a hidden log has segments between those of nearer logs, they get blank rows, like any segment that a backfill has missed. Backups still fail on such damage, since a restore would.
