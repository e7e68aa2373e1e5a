# A crowd of Go clients made handshakes in vain, until its writes missed their deadlines

**Status: fixed.** Found by [the promise check](../checks/promise-check-of-version-5.md), in which `hostile/crowd` failed 7,715 writes.

**How it showed.** On seven cores, 40,000 clients at 15,000 transfers a second lost their primary. The writes that failed had waited out their deadline of 10 s, most of them without a connection.
On a simulated clock, 800 clients left a dead replica for four busy ones. They made 7,200 dials, and only 200 calls were answered in time.

**Cause.** Two rules took a queue of handshakes for a faulty replica, and each lengthened the queue. A client whose dial had no answer also dialled the other replicas, one after another.
And it gave up a handshake after 3 s, and began again.

**Fix.** The clients of a process already count how many of them are moving to each replica. Both rules now use that count. While one dial is under way, a client dials only replicas that have no crowd.
A handshake gets the whole 10 s if a crowd is still moving to its replica, and that replica has been answering.

| Writes that failed, in shortened and unchecked runs | Before | After |
|---|---|---|
| `hostile/crowd` on seven cores, as above | 2,420 | 0 |
| The same without the link emulator | 495 | 0 |
| `hostile/crowd` on 32 cores, at the full rate | 142; 0 | 0; 0 |
| `targets/crowd`, which has a wipe, on 32 cores | 0 | 0 |

The handshakes themselves still take seconds of processor time: p99 of the worst second after the wipe was 1.4 s, against 1.6 s before. Clients in separate processes share no count, and gain nothing.

**Test.** `TestACrowdThatMovesToBusyReplicasWastesNoHandshakes` fails without the fix, and also with only its first half.

**Cost.** A client may stay in a longer queue than it needs to. On 32 cores, p99 after the kill was 4.2 and 5.1 s, against 3.3 and 3.6 s before; after the freeze it was 2.5 and 3.2 s, against 2.8 and 3.9 s. The runs elected different primaries.
Behind a load balancer, a crowd whose handshakes have reached a frozen replica can wait 10 s where it waited 3.
