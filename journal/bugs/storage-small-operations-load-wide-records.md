# Small operations that named wide records could take gigabytes on every replica

**Status: fixed.**

**How it showed.** A review of what each kind of operation can cost found it, and a test confirmed it. It was not seen on a real cluster.

**Cause.** Deduplication kept every record that it had found until its search ended. An operation of 17 bytes can have the id of a transaction that takes 10 KB in memory, and one prefetch covers 4 MiB of operations. Resolves of holds that had ended kept those holds' legs in the same way.

**Fix.** A search reads, reports and drops 1,024 records at a time. The endings of holds are looked up in groups of that size.

**Test.** `TestASearchHoldsFewRecordsHoweverManyItFinds`.

**Cost.** None.
