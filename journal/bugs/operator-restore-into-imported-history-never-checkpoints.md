# A restore to an imported date left a checkpoint interval of 1 TiB

**Status: fixed.**

**Found by** an independent check of the operator's tools.

**How it showed.** After a restore to a point before the last imported payment, nothing expired, and the write-ahead log grew without limit: 80 MiB, against 16 MiB.

**Cause.** The importer runs with the longest interval, and sets the cluster's only after the last row. A restore took the interval from its target, with the other limits.

**Fix.** The interval belongs to the present, since it is fixed for the life of a cluster. That mends ledgers which are already imported. A restore takes the shortest interval among the cluster's logs in the bucket, so a log that already has the importer's is mended by a restore to `latest`.

**Test.** `TestARestoreIntoImportedHistoryHasTheClustersCheckpointInterval`.

**Cost.** None.
