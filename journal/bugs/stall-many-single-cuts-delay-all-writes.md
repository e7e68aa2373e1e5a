# Many small requests with cuts delayed every write by seconds

**Status: fixed.**

**How it showed.** We looked for relatives of [the batch of cuts](storage-batch-of-cuts-stops-writes.md). With 300 callers that each made cuts in a ledger of two accounts, a transfer took 8 and 10 s in two runs on a busy machine.

**Cause.** Each entry with a cut costs a checkpoint, which took 10 to 20 ms. Flow control counts bytes, so hundreds of tiny entries committed ahead of execution.

**Fix.** While two entries with cuts wait behind a checkpoint, the primary lets further batches gather. They then share one entry, and so one checkpoint. A least pause between all cuts would have done too, but would decline one caller's cuts that work today.

**Test.** `TestTransfersGoOnInAFloodOfSingleCuts`, in the simulator.

**Cost.** While a checkpoint is being written, the primary decodes each entry once more; that was not measured.
