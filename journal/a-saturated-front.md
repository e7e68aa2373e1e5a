# A front that is saturated, or hangs

**Status: current.** [Fronts](fronts.md) has the rest of the design.

## The problem, and a wrong guess

On [separate machines](where-the-time-goes.md#at-7f0d46f1-after-the-first-speed-work), 5% of 40,000 grpc-go sessions' writes reached their deadline of 10 s. We guessed that starved fronts had queued them.

**The fronts had not.** Each took 0.75 of a core, missed no poll, and in the worst site refused nothing. The generators' own machines had dropped the packets, on the way into a tunnel that ran in user space.
A sound tunnel sent 1.09 bytes for each that it was given, and these sent as few as 0.63. Over windows of 10 s, that ratio's correlation with the timeouts was −0.76, −0.86 and −0.59 on the three generators that suffered.
The worst had 24,000 calls a second between one pair of machines. The timeouts then died away over a minute while p50 was sound, which fits TCP's exponential back-off on single connections.

But the guess was true of the code. `fronts-starved` makes one of three fronts ten times slower, under 6,000 real grpc-go sessions and 18,000 transfers a second.
The front refused a quarter of its calls, held each refusal back for up to a second, and gave it a code that the manual's recipe does not repeat.

## Saturation

A refusal costs most of what an answer does, so the load must leave. A stock channel stops using a server only when the connection ends.
Each cell is one run on 18 cores, in memory. Times are p99 in ms.

| Design | The first seconds | Later | Failed writes | Two starved, in spells | All three five times slower |
|---|---|---|---|---|---|
| Refuse a quarter (02cad75c) | 1,769 | 2,097 | 43,712 | | |
| Refuse as `UNAVAILABLE`, send each refused connection away, and fail most redials | 1,008 | 69 | 0 | | |
| The same, with no bound on such refusals | 1,020 | 55 | 0 | | 9,796 failed, and answers fell to 1,100 a second |
| The first, with slower handshakes while the lag stands ([patch](fronts-prompt-shedding.patch), against 8af7afe1); two runs | 1,016, 831 | 64, 60 | 0 | 7,340 | 2,392 and 17 failed |
| **Send away only after 3 s, and delay redials without failing them;** two runs | 1,991, 1,835 | 253, 37 | 0 | 4,948, 3,899 | 26 and 0 failed |

"The first seconds" were three in the first four runs, and six since. The last three runs each failed one write in the spells. The last column counts its own 8 s, and more failed in the recovery.

**Prompt shedding won in the lab, and lost on [separate machines](where-the-time-goes.md#at-1ce41ac8-with-real-grpc-go-through-fronts),** where a spell of starvation was followed by 30 s of timeouts.
A connection makes 1.5 calls a second, which cost 70 µs, and its return costs 700. So shedding pays only after ten seconds. Each failed redial also lengthened grpc-go's back-off,
and 200 handshakes a second take 40 s to bring 8,000 connections back. In a profile of a starved front, accepting redials and closing them took about a third of the time.
**The lab did not reproduce that loop,** since its sound front can carry everybody. The last design follows from the arithmetic, and has not run on separate machines.

Not built: a gRPC health stream on each connection, by which a front could pause a client and call it back for one frame each. It would be the best design, but only for clients that ask for it.

If every front is saturated, sessions that wait for a connection queue their calls themselves. No front can refuse those.

## A front that is its clients' last resort

Both remedies above send load elsewhere. With nowhere else, each refused call came back after 10 ms, and each connection came back with its backlog. [A check](checks/cards-parties-and-import.md#what-was-found) saw 9,000 answers a second from a front that had carried 40,000.

A front knows that it is a last resort if the log allows no other, or if 56 of a sample of 64 refused writes come back. Round robin over two fronts brings back half at most. Reads are not sampled, since clients repeat those anyway.
Such a front refuses as `RESOURCE_EXHAUSTED`, which gRPC does not repeat, and before it decodes the call. The share that it admits falls with the square of its lag beyond 250 ms. AIMD would learn of each step a lag too late.

**Wrong guess: that an early refusal is cheap.** At a lag of 150 ms, several calls share each read and write, and an answer costs about 10 µs in all. A refusal still costs about 0.6 of that, in TLS, HTTP/2 and the kernel.
The first version let the share fall to zero, and shed nothing. Once its lag had passed the clients' timeout of 1 s, they repeated every call, and the front answered nothing, even after the surge.
So the share stops at a half. Beyond a lag of 500 ms the front sheds one connection in 64 in each period, and paces their return. Those clients wait without a refusal, and cost the front nothing.

`fronts-lone` gives one front a quarter of its time, and 1,000 thin connections at 8,000 transfers a second. These are three alternating runs, unchecked, on a quiet machine of 32 cores.

| Build | Answers a second, of 25,000 | Writes that timed out | Answers a second, of 50,000 | p99 from 5 s after that surge, s |
|---|---|---|---|---|
| e3f153ca | 7,298, 8,194, 7,912 | 88,278, 86,593, 78,644 | 6,637, 5,656, 15,450 | 6.0, 5.2, 6.1 |
| Shed up to a sixteenth in a period, by the lag ([patch](fronts-shed-by-the-lag.patch), against 145da595) | 15,122, 14,084, 13,161 | 0 | 8,423, 7,966, 6,416 | 4.8, 5.9, 4.9 |
| **Shed one in 64, take them back only below a lag of 125 ms, and stay a last resort until then** | 15,509, 13,793, 15,007 | 0 | 13,321, 13,690, 13,601 | 4.0, 3.3, 2.9 |

At 25,000, p99 fell from 10 s to under 0.5. The last row's three changes were not measured apart. With the row before it, a front whose one neighbour had been killed did as well as an only front, in one run.
**At 50,000, a fifth to a quarter of the writes still time out, and recovery misses its 5 s.** Each connection comes back with up to ten seconds of calls. Real grpc-go was not run against a lone front.

Not built: lowering `SETTINGS_MAX_CONCURRENT_STREAMS` by the lag. It would hold calls at the client without a handshake, but Go's `net/http` dials again instead, and the lab's thin client ignores it.

## The lease

Polls of the revocations ran one at a time, with a timeout of 1.5 s, so a poll of over 1.5 s ended a lease of 3 s. A poll may now take the whole lease, and the next begins after 500 ms at the latest.
An answer is ignored if it began before the one in force, or if it may have read older settings. The connection to the replica is also read until it is empty in each round, where it had one read.
The failures of tests under load had [another cause](bugs/ports-rescued-thread-reads-no-socket.md).

## A front that hangs

| Recipe and supervisor | Failed writes, of 216,000 in 12 s | Slowest, s |
|---|---|---|
| One attempt of 10 s | 28,148 | 10 |
| Attempts of 1 s, and keepalives of 10 s | 28 | 10 |
| **Attempts of 1 s, and the front is killed after 2 s** | 0, in five runs | 2.2 |

Round robin counts all of a channel's calls, so a repeated call meets the hung front again half the time. grpc-go has no hedging, and its outlier detection is experimental.
So the unit has a watchdog. The lab kills the front by a step, and the unit has not run under systemd. If the whole machine falls silent, gRPC turns the keepalive's timeout into `TCP_USER_TIMEOUT`.
A timer in the kernel that kills the front would need no supervisor, but would also kill fronts that nobody restarts.

A busy Go client in an overload allowed a silent server twice the queue's delay before it pinged, and as much again for the answer. A front that hung for 2 s thus cost a modest certificate 2,477 transfers.
Such a client now pings after 80 ms, and gives a front 200 ms, since a front answers pings itself. With both, none was lost. They were not measured apart.

## A front that changes its replica

On the separate machines one front changed about 20 times in 210 s. Its replica's host stole three cores, and a hedge that wins by 6 ms moves the client. That costs no handshake, and the lab shows no change without a fault. We left it.

In an overload, a change puts the calls in flight in doubt, and the front then sends a refused call until its deadline. In one run of `fronts-noisy-neighbour` that left 47,000 of the noisy certificate's transfers unknown.
[Stopping hedges while a replica refuses](fronts-no-hedges-in-overload.patch), against 70580c10, left 0 and 985 in two runs, but fronts still changed at the onset, and other runs without it left as few.
It would also slow the escape from a replica that hangs, so it was not taken.

## The scenarios of overload

All ran checked and in memory, and none lost a write. `fronts-noisy-neighbour-faults` passed at 79ac3c80. With that patch, so did it, `fronts-retry-storm` with its faults, and `fronts-faults`.
`fronts-noisy-neighbour` met its required targets, but **the modest certificates' p99 was 635, 635 and 664 ms, against 600.** The last two runs had the patch.

Just before 1cbc984b, and with its changes, three scenarios passed one checked run each on 18 cores. `fronts-retry-storm` met all its targets, and `fronts-starved` all but that of 3 s, with 1,237 ms against 300.
In `fronts-noisy-neighbour` the modest certificates lost nothing, but **their p99 was 786 ms.** That was the far site's, and the near site's was 467. The rise from 664 was not traced.
