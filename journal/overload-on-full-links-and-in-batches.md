# Overload on full links, and in stock batches

**Status: current.**

## The problem

An overload should keep 90% of the capacity, refuse within 100 ms, and leave few outcomes unknown. A faster executor moves the bottleneck to the links, where a prototype had left a million writes unknown.
Large calls of the stock gRPC library move it to decoding. `overload-of-links` and `overload-of-stock-batches` are those two cases.

Unless a table says otherwise, each figure is from one unchecked run on 18 cores of a busy machine.

## Full links

We had guessed that admission lets in more than a link carries. It does not: the gateways held 0.3 s of work throughout. A log of each late reply, by its cause, showed [the wait for what a client has seen](bugs/client-overload-holds-moved-writes-past-their-deadlines.md).

These runs had links of 20 Mbit/s, a tenth of the usual flight window, and 70,000 writes a second, on 14 shared cores.

| Writes of unknown outcome | In the first 6 s | In the next 6 s | p99 of a failure then, ms |
|---|---|---|---|
| Before | 35,847 | 6,487 | 1,004 |
| A margin at the primary, alone | 37,899, 34,696 | 3,961, 10,660 | 999, 1,004 |
| **The check has a deadline** | 1,810, 1,254, 531, 1,865 | 652, 193, 380, 492 | 42, 38, 29, 30 |
| … with that margin | 392, 1,140, 1,171 | 66, 704, 0 | 31, 40, 41 |
| … with a spare held four times as close | 989, 3,235 | 0, 8,429 | 52, 1,004 |

- **The margin** counted a batch's time in the primary's queue for half as much again, in `wouldBeLate`. It gained little, and made a simulated overload of every processor depose its primary. It was dropped.
- **The closer spare** divided `maxLag` by four in `boundingRate`. It was to let the far replicas go on serving reads, and gained nothing clear.
- What is left are writes that were in flight when their client dropped a link, and were then refused until their deadlines.

**The link binds.** The primary sends a site of two followers every entry twice, at about 60 bytes a transfer. So 1 Gbit/s carries 1.04 million a second, less the answers to that site's clients.
A climb reports up to a sixth more, because a quorum runs ahead of that site for the first seconds: 243,000 on links whose limit is 208,000. Only [a relay](replicate-without-a-relay.md) would raise the limit.

## Late refusals

`overload` kept 91% of a capacity of 1.13 million, with 642 unknown among 58 million refused. But a refusal's p99 was 246 ms.
A batch with an old retry is divided, and the refusal of its slow part travels with the answer to its fast part, which waits in the overload's queue. The batch of the tenant that causes the overload is now refused whole.
In a shorter run with that change, p99 was 103 ms. The replicas then took over 60 ms for 0.15% of the refusals. We did not trace the rest: the cores were full, and the generator sent late.

At b9443ae3 we sampled one failure in 500 of a run of 12 s, with 3.4 million calls a second on the reference links. Of 72,600 failures, 4.5% took over 100 ms.

| The cause of a late failure | Share of the late |
|---|---|
| The deadline, or no answer by then | 41% |
| The queue of old retries | 24% |
| The client's own limit, for a call that the generator sent over 100 ms late | 18% |
| The fair share | 17% |

Seven of the twelve seconds had under 1% late. The rest were the onset, and the seconds in which the site of two followers reached its bound of lag.
**So `overload` too is now bound by the link,** and not by the processors: it committed 1.04 million a second, which is that link's limit. The quorum runs ahead of that site,
whose clients got 175,000 commits a second against the other large site's 460,000, and had 89,000 of the 90,000 unknown outcomes. With a relay every link would carry one copy, and no site would fall behind.

## Stock batches

One replica with one processor gets calls of about 47 transfers, at three times what it can decode.

| | Commits, of capacity | p99 of a refusal, ms | Unknown |
|---|---|---|---|
| Before | 91% | 553 | 0 |
| Answers earn prompt refusals, and the queue for decoding is short once calls are refused | 90% | 449 | 0 |
| … a write whose wait can be foreseen is refused at once, and on the port's thread | 98% | 194 | 0 |

The last row is from a later build, whose replica was faster in other ways too. **It still misses 100 ms.** The replica's three threads are then always busy, and a refusal probably waits for one of them. That was not traced.

- A replica delays refusals beyond 2,000 a second, to pace clients that resend at once. That also delayed those of an open load of large calls, by 750 ms. Now 16 answered operations earn one more.
- The second row gained little. Our guess is that its slow refusals came in the first half second, when the queue filled and then timed out.
- With all five replicas taking such calls, commits were 42% before these changes, and 795,000 writes ended unknown. The generator took half of the machine.

## Where it stands

These are single runs of f48232c6, with shortened phases, in memory but for the last. None has been made on 32 cores.

| | Thousand commits a second, and their share of the capacity | p99 of a refusal, ms | Unknown, of those refused |
|---|---|---|---|
| `overload` | 1,030, 90% | **160** | 0.09% |
| `overload-of-links` | 182, **87%** | 37 | 0.2% |
| `overload-of-stock-batches`, at all five replicas | 435, **65%** | **782** | 0.4% |

In the first and the last, the generator and the replicas together filled the machine, and a refusal's time includes the generator's lateness.
On full links the rest of the link presumably carries retries, and the answers to clients that have left their lagging replicas.

## The comparison with Dragonboat

With data in memory, `bench/peers` gave ledgerlog 2.5 million transfers a second, and Dragonboat 3.6. On one disk they had given 1.67 and 1.47, so there the disk presumably binds both.
A replica writes about 138 bytes for a transfer, which is 1.15 GB/s for five at that rate. Twice Dragonboat's rate needs about 80 bytes, and so history that is written only once. No change on the way from the client can give that.
