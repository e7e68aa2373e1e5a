# While a disk cannot carry the writes, most look-ups that need it are refused

**Status: open.** It is what remains of [look-ups that failed beside a busy disk](reads-look-ups-fail-beside-a-busy-disk.md).

**How it shows.** `sale` ran on a machine whose one disk took 10 to 300 ms for a write of the log, and whose host took 13 to 21% of the cores. The five replicas could commit only 440,000 of the 550,000 transfers a second.
Writes were refused, and about 53,000 reads a second failed, where 77cc9c97 failed 82,000 on the same machine. Most refusals came from the queue of look-ups for the disk.

In [three later runs](../figures-at-full-size.md#sale), one failed 133,000 reads during its rebuild although no write was refused. That run was not traced.

**Cause.** While writes are refused, look-ups get between an eighth and a quarter of the disk's time, and that time includes their waits behind other work. `sale` needs more.
A request is refused whole, so the ids in memory that a client has batched with an old id fail too.

**Possible fix.** Charge look-ups for the reads that they make, against a measure of what the disk can do. Answer a batch in parts, as is done for writes. Neither has been tried.

**Test.** `TestAPeaksLookUpsOnTheDiskOutlastAnOverload` in `internal/testing/sim` is expected to fail.
