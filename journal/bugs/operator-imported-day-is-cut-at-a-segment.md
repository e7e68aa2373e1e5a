# In imported history, a day's statement was short, and a restore dropped payments of its time

**Status: fixed.** Found by an independent check of the operator's tools.

**How it showed.** A day of 20,000 payments had a statement of 7,234 lines once its first segments had expired. A restore to that day kept 32,766 payments of 40,000.

**Cause.** Two searches assumed that the records of one time lie in one segment. That holds only for a running cluster.

**Fix.** A statement's search looks further back if the oldest record has the very time, and was written by `import`. A restore, and `archive prune --before`, seek the first segment that ends after the time. Both mend ledgers that are already imported.

**Test.** `TestAnImportedDayIsNotCutAtASegment` in `internal/archive/history`.

**Cost.** A restore to the very time of a segment's last record is refused if the next segment is missing. Give the position then.
