# Large batches escape the slowing that a copy needs

**Status: partly fixed.** It was found by an independent check of [the rules for pinning](../pin-when-following-stalls.md). It loses no write.

**How it showed.** Beside tight donors, one client sent 2,000 captures in one batch each second. The log went on at its full rate, and the replica had no vote after 270 s. Status often gave a minute left.

**Cause.** The primary's credit forgave any debt beyond one second, so one batch a second always passed.

**Fix.** Under a copy's limit, a debt lasts up to four seconds. `TestARebuildEndsBesideTightDonorsAlthoughWritesComeInLargeBatches` in `internal/testing/sim` shows it.

**Cost.** While a copy slows writes, one large batch can hold back all other writes for four seconds, instead of one.

**What is left.** Batches of over four seconds' credit still escape. A longer debt would stop writes for the five seconds that count as an outage, so the primary would have to split or refuse such batches.
Status can then give a false time left: once the backlog is the whole retained history, the rest expires unfetched, and the measured growth is about the link's own rate.
`TestARebuildEndsBesideTightDonorsAlthoughBatchesAreManySecondsApart` is expected to fail. Smaller batches, or more space on the donors, end the copy.
