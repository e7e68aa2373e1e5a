# One broken link between two members kept the cluster from restarting after a power cut

**Status: partly fixed.**

**How it showed.** All five members came back with their data, and one link was down. If the replica at one end held one entry more than the others, nothing ever committed, and status awaited nobody.
The same stall followed when the link between two sites was down, and the replica in the third site restarted.

**Cause.** Only the holder of the best log may call the roll, and it must hear every listed slot itself. The others could not draw level, because a pull fetches only committed entries.

**Fix.** A replica whose poll is complete, but shows a better log, waits three election timeouts for that log's holder. It then copies the end of that log, and calls (`internal/vsr/levelling.go`).
If it is far behind, it first pulls what is committed. The specification has the rule "copy the end of a better log", and the mutant `copies-any-log`. Status names each link on which a running replica is not heard.

**Test.** The script `cold-start-with-a-broken-link`, and `TestStatusNamesTheLinksThatAColdStartAwaits`.

**Cost.** A new kind of message, `LogEnd`, which is sent only to a replica that asks for it.

**What remains.** Some replica with history must reach every replica that had a seat. Answers are not relayed. So three broken links can block the restart of five, if every replica is at an end of one.
`TestAColdStartEndsAlthoughNoReplicaReachesAllOthers` shows it, and is expected to fail. Mend one of the links.
No fix has been tried, because none is both small and safe. A relay would have to carry the poll, the call, the second ask and their answers, which takes a new message, and trust in one replica to speak for another.
To go on without the slot that the caller cannot hear is a short call, which can lose a write if a watermark is fooled, and so is not the default.
