# A primary that loses some of its frames at random may stay, and a few writes go on failing

**Status: fixed.**

**How it showed.** One of over 700 [simulations with many eras](stall-a-quorum-that-missed-many-eras-looks-like-a-rival.md) broke the bound of 5 s. The primary of seven members lost 30% of the frames on its protocol connections.
It kept its office, and 14 of about 260 writes ended with an unknown outcome, the last 5.14 s after the fault began. The eras played no part. Nothing is lost, and a retry with the same id is safe.

**Cause.** A lost entry is soon sent again, but a lost answer is not. The primary sends a gateway each result twice at most: early, and once a peer has confirmed it.
If the gateway gets neither, it waits for the batch's lifetime, and fails it. It sends a batch again only in a new view, or on a new connection.
The progress monitor blames the primary only while a quorum of its links are late at once, for most of its patience. Scattered losses make that true only now and then, so no trial is asked for.

A control shows it. With 5% of the results lost and nothing else, writes still failed after 10 s. With 5% of everything else lost, none failed.

**When it can happen.** TCP mends lost packets, so a lossy link does not cause it. A frame is lost only if its connection ends, or its send queue is full. This has been seen only in the simulator.

**Fix.** Fast retransmit, in `Gateway.resendOvertaken`. A gateway sends a batch again if one that was sent over 30 ms later has been answered, and the first has waited three times as long as that one took.
Followers now answer from their own execution, but the rule still applies: the forwarded batch may be lost, and so may the result that says where in the log it is.

**What failed.** Resending every overtaken batch. Answers also overtake each other on a full link, and a flood's worst second fell to 36% of capacity. Hence "three times as long".
A gap of 150 ms left too few attempts within a deadline of a second: six of the 150 [random runs](../grey-score.md) still failed a few writes.

**Tests.** `TestNoLateWriteFailsBesideAPrimaryThatLosesSomeFrames` in the simulator, and `TestAnOvertakenBatchIsSentAgain`.

**Cost.** A batch that was only delayed crosses the link twice. A lost batch with no later one behind it is [found by a recall](stall-lost-forwards-depose-no-primary.md).
