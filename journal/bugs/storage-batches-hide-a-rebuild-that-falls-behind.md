# If writes came in batches, status gave a time left for a rebuild that was falling behind

**Status: fixed.** Found by an independent check of rebuilds. It loses no write.

**How it showed.** A client sends 8,000 transfers every 2 s. A wiped replica's `max_rate` is about 0.8 of the log's rate, so its copy can never end. Of 40 reports none had `falling_behind`, and 33 gave a time left. So the alert `LedgerlogRebuildFallingBehind` cannot fire. With the same load sent every 0.1 s, 31 reports said falling behind, and none gave a time.

**Cause, as the code then stood.** `logRateMeter` in `internal/replica/rebuild` reports only the last 500 ms, so between batches the log's rate is zero. Each zero resets `Throughput.losingRun`, which needs six periods in a row. The time left then comes from a gain that ignores the log.

The same sample feeds `logGrowthWhileCopying`. At zero, `hasRoomToPin` ignores the staged log, and `segmentsCanWait` is true, which then holds for that target. In one run with such batches, at 1.5 times the log's rate and with 20 s of retention, the copy lost two pinned targets.

**Fix.** The receiver keeps moving averages of its throughput and of the log's rate, over about 30 s. Decisions to pin use both, and the time left uses the log's. A copy is falling behind if it loses by either the present rates or the averages.

**Test.** `TestStatusSaysThatARebuildFallsBehindWritesInBatches`, in `internal/testing/sim`. All its 400 reports say falling behind, where 10 did.

**Cost.** The warning can outlast its cause by some tens of seconds. Batches that are minutes apart still make it come and go.
