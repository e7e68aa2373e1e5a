# One quota bounds the memory that clients hold, and the largest holder is evicted

**Status: current.**

Clients that never finished a request, or never read a response, could exhaust the memory of a replica. All such memory is now
charged to one quota. When the quota is full, the replica closes the heaviest connections of the certificate that holds the most.
[A later entry](limits-before-authentication.md) charges more kinds of memory to it.

**Older words on this page,** and what they mean:

- the *budget* for memory: the memory quota
- the *door* or *front door*: the API server
- a *hoarder*: a client that holds much memory

The test is now `TestAClientThatHoldsMemoryIsBoundedAndCostsOthersNothing`.

---

**The problem.** A stream could hold only so much, but nothing bounded their sum. In `TestAHoarderIsBoundedAndCostsOthersNothing`
one certificate opens 128 connections, and could as well open 16,384. The bounds that did exist were first come, first served: whoever
held 1,024 tails, or 256 MiB of unfinished bodies, shut everyone else out.

| Growth of the heap, MiB, both ends together | Before | With a budget of 16 (`12fb968`) |
|---|---|---|
| Unfinished frames | 257 | 15 |
| Unfinished gRPC messages | 281 | 24 |
| Unfinished JSON bodies | 280 | 21 |
| Unread answers | 161 | 20 |
| Unread tails | 69 | 9 |

**Options.** Only the last was built.

| When the budget is spent | |
|---|---|
| Wait, or refuse | Both reward the hoarder. Waiting also deadlocks, once all the memory is in unfinished requests. |
| A share for each certificate | Many clients share one, and a single stuck process would starve the rest. |
| **Cut off the largest certificate's heaviest connections** | Weight is bytes times age, so a prompt client survives even beside a hoarder with its own certificate. |

**Pools hide memory.** The RPC library takes a pooled buffer, perhaps of megabytes, before it waits for a message. Counting the
bytes that had arrived would have missed that. So the door now reads each message whole before the library sees it, and buffers
count by their capacity. To cut off is to close the socket, since resetting a stream frees nothing while the connection can't be written.

**The budget was kept, and the process still grew by a gigabyte.** An independent check's hoarder, with 1,500 connections a replica
that never finish a request or never read, took a replica from 0.2 to 1.2 GiB when we repeated it. Of that, 630 MB were live. The
collector's goal was 1,198. We allow four times as much garbage as there is memory to scan, but Go's figure for the latter includes
whatever has been allocated since the last collection. So garbage with pointers, here pages of the log, kept earning room for more.

That figure is now read only just after a collection. And the budget is 256 MiB, so that what is held, its garbage and the connections'
own buffers come to the 512 that we had told operators. The same hoarder then took two replicas to 569 and 584 MiB, beside one at 162
that it left alone (`2fbbd3a`; one run each, and we did not separate the two changes). Other clients lost no call. The older bound on stuck sessions
together, also 256 MiB, could no longer be reached, and is gone.

That mistaken figure had had one good effect: it made collections rarer. Without it, a replica with 8,000 sound connections collected every 6.5 s, where it had every 7 to 14, and each
collection took 0.1 s. So the factor is now eight, which gives 9 to 10 s. That alone let the hoarder reach 754 MiB, so what clients hold now comes
out of the room for garbage: 593 and 595 MiB, beside 164.

**What is left.**

- Each connection's own buffers, some tens of KiB, are bounded only by [their number](fair-connection-limits.md).
- Sound clients are cut off too if they have more than the budget on its way at once: over a hundred requests of a mebibyte.
- A page of the log counts once it has been read. Until then only the number of readers bounds it.
- The kernel's socket buffers are not counted.
