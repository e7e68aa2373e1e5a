# If writes come in batches, status gives a time left for a rebuild that is falling behind

**Status: open.** Found by an independent check of rebuilds. It loses no write.

**How it shows.** A client sends 8,000 transfers every 2 s. A wiped replica's `max_rate` is about 0.8 of the log's rate, so its copy can never end. Of 40 reports none had `falling_behind`, and 33 gave a time left. So the alert `LedgerlogRebuildFallingBehind` cannot fire. With the same load sent every 0.1 s, 31 reports said falling behind, and none gave a time.

**Cause.** `logRateMeter` in `internal/rebuild` reports only the last 500 ms, so between batches the log's rate is zero. Each zero resets `Throughput.losingRun`, which needs six periods in a row. The time left then comes from a gain that ignores the log.

The same sample feeds `logGrowthWhileCopying`. At zero, `hasRoomToPin` ignores the staged log, and `segmentsCanWait` is true, which then holds for that target. In one run with such batches, at 1.5 times the log's rate and with 20 s of retention, the copy lost two pinned targets.

**Fix to try.** For these decisions, average the log's rate and the throughput over tens of seconds. No fix was tried.

**Test.** `TestStatusSaysThatARebuildFallsBehindWritesInBatches`, in `internal/testing/sim`, is expected to fail: 10 of its 400 reports say falling behind, and 295 give a time left. Its control, `TestStatusSaysThatARebuildFallsBehindEvenWrites`, gets the warning in all 400.

**Cost.** None, since nothing has changed.
