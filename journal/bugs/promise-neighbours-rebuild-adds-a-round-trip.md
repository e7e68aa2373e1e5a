# While the primary's neighbour is rebuilt, a write in the primary's site takes one more round trip to the near site

**Status: fixed.**

**How it showed.** In `rebuild-primary-site`, [our fixes](../cost-of-the-fixes.md) took latency in the primary's site from 4.8 to 9.3 ms at p50, and from 9.0 to 16.8 ms at p99. That is twice the p99 of `steady`, and a rebuild should not double latency.

**The cause** is that [an answer waits for a second replica's hash](protocol-flipped-bit-gives-wrong-receipt.md). Usually the neighbour gives that hash at once. While the neighbour is rebuilt, or down, the hash comes from the near site.
These are exact medians from the simulator, with 2 ms to the near site, and with no byte being copied:

| A write at the primary | Before the wipe | During the rebuild |
|---|---|---|
| As built | 2.6 ms | 4.5 ms |
| With the wait for a hash removed | 2.5 ms | 2.5 ms |

A write that enters in the near site takes 4.5 ms throughout. So the two sites become equally slow, which is what the lab measured. Clients do not leave their site: in a run at 3,000 transfers a second,
the primary's gateway took all of the neighbour's share, and the other gateways took no more than before.

The lab's rise of 4.5 ms is more than this round trip. The rest is probably the second replica's execution, and the copy's queue on that link, which an answer now crosses twice. We have not measured those.

**Why a hash sent unasked is not enough.** A follower executes an entry only once it knows that the entry has committed. The primary knows that after one round trip. The news reaches the near site half a round trip later, and the hash needs another half.
So a hash that was sent unasked, or a request that travelled with the commit, would save only the primary's own execution. To save the round trip, the near site would have to learn of commits from its own acknowledgements,
or execute entries before they commit. Either changes the protocol. To answer without the hash would bring wrong receipts back.

**The fix.** From cluster version 5, [followers count the quorum themselves](../answer-where-the-client-is.md) and send their hashes unasked. The near site's hash then arrives as the primary finishes executing.

**The test** is `TestARebuildOfThePrimarysNeighbourBarelySlowsWrites` in the simulator. It asks for 1.1 times the latency before, plus 1 ms.
