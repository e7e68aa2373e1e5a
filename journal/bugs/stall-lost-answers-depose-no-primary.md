# A primary that loses some of its frames at random may stay, and a few writes go on failing

**Status: open.**

**How it showed.** One of over 700 [simulations with many eras](stall-a-quorum-that-missed-many-eras-looks-like-a-rival.md) broke the bound of 5 s. The primary of seven members lost 30% of the frames on its protocol connections.
It kept its office, and 14 of about 260 writes ended with an unknown outcome, the last 5.14 s after the fault began. The eras played no part. Nothing is lost, and a retry with the same id is safe.

**Cause.** A lost entry is soon sent again, but a lost answer is not. The primary sends a gateway each result twice at most: early, and once a peer has confirmed it.
If the gateway gets neither, it waits for the batch's lifetime, and fails it. It sends a batch again only in a new view, or on a new connection.
The progress monitor blames the primary only while a quorum of its links are late at once, for most of its patience. Scattered losses make that true only now and then, so no trial is asked for.

A control shows it. With 5% of the results lost and nothing else, writes still failed after 10 s. With 5% of everything else lost, none failed.

**When it can happen.** TCP mends lost packets, so a lossy link does not cause it. A frame is lost only if its connection ends, or its send queue is full. This has been seen only in the simulator.

**No fix was built.** The gateway could send an overdue batch again, but that batch may only be queued on a full link, which the copy would load further.
Or the monitor could count failed batches against the primary. Either changes flow control under overload, to spare a few retries.

**The test,** expected to fail, is `TestNoLateWriteFailsBesideAPrimaryThatLosesSomeFrames` in the simulator. With 5% lost, the last write fails after 6 to 9 s.
