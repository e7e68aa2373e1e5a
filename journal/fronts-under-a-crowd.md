# Fronts under a crowd of 40,000 sessions

**Status: current.** [Fronts](fronts.md) has the design, and the roofline of a call.

## The instrument

`scenarios/targets/fronts.toml` connects each of 40,000 sessions to two of ten fronts, and offers 120,000 transfers a second over the reference links.
grpc-go's generators would fill a machine by themselves, so a thin client sends the same frames. It shares all but its transport with the stock client.
The prototype's thin client sent one timeout with every call, which would have flattered a cache of headers. This one sends the time that is left, as grpc-go does.

**One machine is too small for the scenario.** The thin client still costs about 55 µs a call, since its 80,000 connections miss the cache as the fronts' do.
On 18 cores the full rate saturated everything, and p50 was 350 ms. On 32 hardware threads the machine was 75% busy, and the generator alone was 10 to 18 ms late at p99.

## What each change gains

Half the rate on 18 cores, on a machine whose other cores were full. Only the rows of one group can be compared.

| Change | µs a call | Live KB a connection |
|---|---|---|
| Before, one run | 82.4 | 18.3 |
| Memoized request headers, responses without a header table, pooled input buffers, a sorted slice of streams (b63745a1), and socket calls that allocate nothing, one run | 75.6 | 14.6 |
| | | |
| 8899b13d, two runs | 74.7, 73.3 | 14.3 |
| Huge pages for the heap, two runs | 66.4, 67.9 | 14.4 |
| Those and `GOGC=300`, which takes a front from 290 MB to 400, one run | 67.7 | 14.3 |

The changes in that second row were not measured apart. In the profile, decoding headers had been 11% and encoding them 4%.

- **The memo is keyed by the whole block, less the timeout's value.** So the library has accepted every block that it serves, and `FuzzMemo` compares the two under colliding hashes.
  The prototype's list of 32 would have filled for good with the first calls that carried a trace id. This cache is direct-mapped, and a miss evicts one time in sixteen.
- **Responses use no header table.** That costs about 30 bytes each, and deletes the encoder of every connection. The prototype kept the encoder, and had a second path for canned responses.
- **Huge pages are asked for in regions of 8 MiB.** Go clears a whole allocation if any part of it has been used before, so one region of 1 GiB could have been made resident at once.

**Wrong guess: that a call has a cost.** A front spent 75 µs a call at 6,000 a second, and 49 at 12,000. So about 0.3 of a core was fixed.
A trace of system calls showed why: 2,400 writes a second to the replica, with five calls each, and 3,300 threads put to sleep.
A pause of 1 ms between those writes halved the context switches (613f4b52). [The port's thread](fronts.md#the-cost-of-a-call) has since taken over that connection.
It follows that a few busy fronts cost less than many idle ones.

## The target, at the full rate

A machine of 32 hardware threads (AMD EPYC) held all the processes, and each front had one port thread. The runs alternated, and were not checked. Latencies are in ms.

| | Target | 43db2f84 | 613f4b52 |
|---|---|---|---|
| Steady p99 | within 5 of 40 connections, which had 20 to 22 | 1,212, 1,253, 1,122 | 1,475¹, 42, 64 |
| Worst second after a wipe | 100 | | 1,745¹, 88, 131 |
| After a follower hangs | 100 | | 2,277¹, 221, 70 |
| After the primary is killed | 100 | | 1,556¹, 152, 153 |
| After a front is killed | 250 | | 1,663¹, 164, 213 |
| Failed calls | 0 | 999,475, 756,608, 241,515, with no fault | 4.2 million¹, 7,627, 3,170 |
| µs a call | 35 | 75, 75, 70 | 61, 58, 58 |
| Live KB a connection | 20 | 21.3, 21.0, 19.4 | 16.1, 14.7, 14.7 |

¹ The host took processors away: its guests waited 447 s for them, against about 50 in the other runs.

The failed calls were refusals. Each front was 75% busy, and the manual asks for under half. With 2,000 certificates in place of one, a call cost the same, and the replicas took 0.8 cores more.

[Later runs](fronts.md#at-9f6ff7cb) failed no call. The manual's sizing takes its cost from those with two port threads.

**Wrong guess: that a front is slow to find a new primary.** In one run at 10,000 a second, with 2,000 sessions and six fronts, the primary was killed three times.
The worst seconds had a p99 of 38, 54 and 38 ms, against 31 when steady. So the miss at the full rate is probably the time that a busy machine takes to drain the backlog.

## Prefetching and reuse

A call follows about twenty pointers into memory that has left the cache, one after another. Each connection now lists that memory, including `crypto/tls`'s keys, and the thread prefetches all of it
when the call arrives and when its answer does. Pairs of `BenchmarkColdCalls` ran at the same time, on shared Intel processors, three times each.

| Change | µs a call, before | After | Bytes allocated |
|---|---|---|---|
| Prefetching (c02a1b1a) | 39.6, 42.6, 44.6 | 37.4, 38.0, 40.9 | 1,255 |
| Pooled streams and calls, and no copy of the body (f8dda624) | 34.6, 34.2, 31.2 | 32.0, 33.7, 29.9 | 330 |

In the lab, with six fronts at 12,000 transfers a second each on 18 of those cores, a call took 42.4 µs before both in one run, and 36.3, 38.6, 38.8 and 41.4 in four runs after.
With the cores 90% busy, prefetching gained nothing: 41.8 against 41.2. A single balance costs about as much as a transfer. A relayed call costs its replica about 8 µs, mostly for its batch.

- **Naps of 1 ms again gained nothing:** 36.3 µs either way, and p50 rose by a millisecond.
- **The generator's first touch of each huge page stopped it for about 3 ms,** ten times a second. It now touches its heap before the load, and was 1.7 and 2.3 ms late at p99, against 3.0 to 5.4.
- A lone response is now written by the task that makes it, and a write to the replica takes the batches that are gathering too. Neither was measured alone.
- **Wrong guess: that a killed primary costs an election.** The election took 13 to 20 ms of a gap of 89. The kernel frees a process's memory before it closes its sockets. Huge pages for replicas ended that.

**The roofline.** On the Intel processors the kernel takes 43% of a call, or 17 µs: the write 10, the read 2, polls and naps 3, and the way to the replica 1.5. TLS takes about 2. The other half is flat:
no function has over 4%, which is the prefetch itself. Raw `recv` and `send`, and one deadline fewer for each write, might each gain 2%. They were not tried.

## Where it stands

`targets/fronts` at about 3103d848, on 32 hardware threads of an AMD EPYC that ran everything and was 70% busy. The runs were unchecked and in memory, with a million accounts and 200 MB of history.
They alternated with runs of 40 connections. The host stole 6% of the processors in the first pair, and under 2% in the others. No call failed.

| | Target | Three runs |
|---|---|---|
| Worst second after a wipe, ms | 100 | 93, 33, 34 |
| After a follower hangs | 100 | 60, 48, 49 |
| After the primary is killed | 100 | 83, 53, 72 |
| After a front is killed | 250, and 100 is the aim | 96, 103, 105 |
| Steady p99, against that of 40 connections | 5 more | **68 against 33, 31 against 19, 31 against 18** |
| µs a call | 35 | **54, 53, 53** |

**The gains above did not show on these processors,** where a call had cost 54 µs on another such machine. The one profile there is of no use, because the host was starving the machine.
At that cost each front's thread is two thirds busy, and waits for a processor for another quarter of the time. That, and a generator which is 3.5 ms late at p99, make the excess.

## What binds: the kernel, and the shared machine

`BenchmarkBareEcho` has the connections, rate, sizes and delay of `BenchmarkColdCalls`, and only reads and writes. Each figure is one run.

| µs a call | Bare echo | A front in the benchmark | A front in the lab |
|---|---|---|---|
| Intel | 21.8 | 34.7, 32.0 | 37.2, with three fronts on 13 cores that were 60% busy |
| AMD EPYC | 20.8, on an idle machine | not comparable¹ | 50.2, with ten fronts on 32 hardware threads that were 72% busy |

¹ 101 µs, with 32 processors and so up to 16 port threads. Run that benchmark with `GOMAXPROCS=3`.

In `perf`, the kernel has 49% of the benchmark's front. That includes 18% for delivering responses over loopback, which on a real network is the client's work. Our half is flat: the prefetch has 6%, and no other function has 2%.
Prefetching only one direction's keys, and raw `send` and `recv`, might each gain 2%, which these runs could not show. Neither was built, so **a call costs what it did.**

With three fronts, each at its full 12,000 calls a second, steady p99 was 19.8 ms against 17.5 for 40 connections. With all ten it was 43.8, and each front waited for a processor a quarter of the time.
There the generator, which only writes and reads, took 59 µs a call and was 4.9 ms late at p99. So most of the excess is probably the shared machine's. The target as written is still missed.

## What replicas keep for crowds

Nothing could be deleted. Fronts use the queue of handshakes and the extra processors when a neighbour dies. A single stock client needs the redirect to leave a replica that is recovering, and the guard against a backlog on a thin link.

## Checked from outside

With `-fronts`, the outside checker sends its calls through fronts and harms fronts too. One run of 60 s passed.

- **The run of every fault failed, and was not repeated.** Its machine had a load of 88. Its 71 episodes lost no write and returned no wrong read.
  But with three replicas frozen, eight entries were dated 125 to 155 ms before their calls were sent, which may be a real fault.
  Writes once stopped for 10.5 s, when the checker raced a replica that was shutting down. `status` failed, probably for want of a processor, and so did the known `replaced-awaited`.
- **The drills first failed `short-page`.** The checker's bound on a page's size left out the front's name, which a record now carries. They passed once it was counted.

## Earlier clients

The command built from 862f73da wrote, repeated a write and read, before and after a wipe, against the replicas of `dev --fronts 2`. That was tried once, by hand.
It refuses a cluster file that has a `[[front]]` table, so it must keep its old file. It also refuses a front's certificate, so it can call only replicas.

## Not run

- A million sessions, and more than 80,000 single reads a second.
- The front's unit under systemd.
