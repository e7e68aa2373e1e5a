# The checker verifies the order that receipts name, and does not search for a linearization

**Status: partly superseded.** Expiry by age is now judged by
[the clock of the observers](date-entries-by-a-quorum-of-clocks.md#why-our-tests-missed-it), and not by the timestamps in the log.

A general check of linearizability is too slow for a hundred million operations. But every receipt names a position, so the
checker only has to verify that one order. Operations are computed from a seed, and so need not be stored.

**Older words on this page,** and what they mean:

- a *stray*: an abandoned attempt that may still run
- a *twin*: a second process with the same replica's certificate

`history.Script` is now `recording.Script`.

---

**The problem.** A run at a million transfers a second leaves 60 million calls and five final logs of
the same length. A transfer is 84 bytes, so keeping what was sent would take 5 GB, written beside the
replicas' own syncs, and the logs five times that. A search for a linearization is exponential at worst.

**Nothing is stored that can be computed.** Operation *n* is a pure function of the seed and *n*
(`history.Script`), and its id hides *n* behind a permutation, in all three styles of id. Whoever
receives a record turns the id back into *n*, compares every byte of the body with the script's, and
writes down the number. In the first real history that came to 11 bytes a call and 3 a log record. The
same function preloads a log and tells the checker what was preloaded, so the two can't drift apart.

**Nothing is searched for.** Every answer names a position, so the order is given and only has to be
verified. Each receipt, look-up and log record claims that a position holds an operation; the first
claim fills an 8-byte cell and the rest must agree. Real time is checked against a table of the highest
position that anyone had seen by each moment, in place of comparing pairs of calls. One rule covers
refusals, unknown outcomes and inventions together: every position must be accounted for by a call of its
own, which was sent before that position had been seen, and either was told that position or ended unknown.

| Synthetic history: 100 million calls, 10 million accounts, five final logs (`BenchmarkCheck`) | |
|---|---|
| Time, on a shared 32-core machine | 11 s |
| Peak memory | 2.2 GB |

A real history of 71 million writes took 7.8 s on eight cores. Memory is not constant: it is 16 bytes
an operation and 32 a balance read. Tables on disk would bound it, and weren't needed at this size.

**What it gives up.**

- Time is cut into at most four million slices, and rounding goes in the cluster's favour. In a run of
  a minute, a read that is stale by less than 16 µs passes. Between machines the slack is `skew_ns`.
- A timestamp is compared by a 16-bit fingerprint, so one wrong timestamp in 65,536 passes.
- Expiry excuses a forgotten id only if a replica reported it and the settings allow it, at 64 bytes an
  operation plus the memo. Segments use about 26, so a replica that kept two thirds of what it was told
  to keep would pass. An age is held to the log's own timestamps.
- A stray copy passes if another call for the same id and body was under way, and was told its position or ended unknown.
- A batch's order is checked only among the operations that no other call could have run.
- P3 rests partly on what replicas say of themselves. One rule doesn't: a wiped replica must not vote
  before a quorum of others has been in its reach.
- "Resumes" needs a number. It is ten seconds, unless a scenario says otherwise.

**Who checks the checker.** Each of its 23 rules must reject at least one doctored history, and a test
fails if a rule has none. Every report says how many items each rule saw, and calls a rule that saw none
untested. Porcupine judges small histories too, with a state that shares only the ledger's arithmetic
with the main check.

**What was wrong at first.**

- It took a replica that reported itself recovering for one that could not be counted. But a frozen
  process that wakes beside its replacement may still be the voter, and a run of three replicas was
  blamed for that. A slot with a twin is now excused, for as long as it has one.
- Each process anchored its clock to the wall when it began. The machine was once suspended for 105 s in
  the middle of the tests, and seven sound runs were blamed for stale reads. Processes now share one
  anchor on the monotonic clock.
- A dump that skipped the preloaded history never met an expiry, so retries of expired ids were blamed.
- With a second of clock skew, Porcupine reached no verdict on 600 calls in 3 s. It now gets only
  histories on one clock.
- An answered call could account for any position that held its id, on the reasoning that a copy may arrive after an
  expiry. That excused a real wrong answer, which [an independent check](checks/third-promise-check.md) found with a checker of its own.
  Now one call accounts for one execution. At 3c11b95, `hostile/late-copies` showed 122 stray executions in 520,175, and its
  variant by size 62 in 338,765. Three were traced by hand through the calls, and were real.
- With a limit on age, an id was excused for running again if it was old enough by the *end* of the run, with ten seconds of
  slack. In a short run that was every id.
- The load sent one operation a call, so no batch's order was checked. With `batched`, the lab finds the fault that the same
  check had found at ac306e1: 1,543 of 234,510 pairs were out of order.
- The log readers began at the head as it was when they connected. On a starved machine that was after the first writes,
  which then expired unseen, and a conflict that named one was reported as a lost write. They now begin at a position taken
  before any write. What expires unseen still fails the run, as a gap in the record.

## The generator

Go's timers wake through epoll, in whole milliseconds, which would be added to every latency. A pacer
sleeps in the kernel on a thread of its own instead. Calls and their callbacks are reused, and counting
and recording happen on another goroutine. Every pacer walks the same Poisson schedule and skips the
calls of other connections, so the draws don't depend on how many processes share the load.

On an eight-core machine of its own, through the public client with TLS, one call to a transfer:

| Offered a second | Cores | p99 of the delay in sending, which latencies include |
|---|---|---|
| 120,000 | 1.7 | 0.22 ms |
| 1,000,000, recording | 3.8 | 1.8 ms |
| 3,000,000, half of it refused | 5.3 | 165 ms |

On a machine that others had saturated, the same generator fell ten seconds behind at a million a
second. Every summary therefore reports this delay; distrust a run in which it is large.
