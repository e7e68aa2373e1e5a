# Each write names a horizon, so that a delayed copy cannot run after its id has expired

**Status: superseded.** From cluster version 5 on, [expiry frees no id](answers-for-expired-ids.md). Before that version, a horizon is [never later than its call's beginning](bugs/client-retry-inside-window-pays-twice.md), and [single calls have one too](bugs/client-late-single-call-pays-twice.md).

A copy of a retry waited in a frozen replica until its id had expired, and then moved money again. Now each write names a
position, its *horizon*, and the primary refuses the write if any history from that position on has expired. The *grace* is the
history that is kept beyond the configured window.

**Older words on this page,** and what they mean:

- to *dodge*, or to leave *in haste*: fast failover
- *doomed*: expired
- a *doubtful* batch: one that is in doubt, because it may have committed
- the *screen*: the duplicate pre-check
- a *stray*: an abandoned attempt that may still run

## The problem

[An independent check](checks/third-promise-check.md#failures) saw money move twice. A client sent a retry to a frozen replica, gave up
on it, and was told "duplicate" by another. The id expired, the first replica woke, and its copy ran as new. With 12 s of
history that failed 16 runs of 21. We first wrote it into the guarantees as a limit. That was the wrong answer: the client had
done nothing but retry once, well inside the window.

The guard that we had was stamped by the replica, when it read the request, and refused only a copy that had slept through
*all* of history. That is right for a first sending, whose id is younger than the freeze, and wrong for a retry, whose id is older.

The lab's checker had allowed it too. It now accounts for every execution by one call, and on the old code
`hostile/late-copies` shows 122 strays in 50 s, and its variant by size 62.

## Options

None of the first four was built; each fell to an argument.

- **A replica that notices its own pause drops what waited in its sockets.** It misses a slow network, and rests on a clock.
- **A deadline in each request.** Clocks again, and two of them.
- **Each request names the retention point that its sender saw, and is void if that has moved.** Exact, and very short. But every
  expiry would turn back all that is in flight, which is 2% of a second's traffic from the far site, twice a minute.
- **Remember expired ids a little longer, for late requests only.** It adds replicated state, and still needs a rule for later ones.
- **Each request names a position a little way in from the end of history** (a6f1e81). It runs only while that is retained.

The last works because *any* position is safe, if the client remembers what it named. Its stray can run only while history from
the horizon on is intact, so a receipt from there on is final. A receipt for something older is not, and the call ends as unknown;
that needs a stray and an id in the last moments of the window at once. Replicas recommend a horizon in every answer, and the
recommendation may use clocks and guesses freely, since only convenience depends on it.

The primary decides, as it already did for [the screen](duplicate-pre-check.md): it knows every entry that will run first. A horizon that only
awaits a checkpoint is refused; one that the entries in flight might overtake waits for them. So the log's format is unchanged, and one
field replaced two in the message between replicas.

## What else it showed

- **A call could run twice with no stray at all.** An attempt commits, its answer is lost, the client is cut off for longer than the
  window, and sends again with a fresh horizon. So once an attempt is in doubt, later ones name nothing beyond where it could have
  committed. Never renewing a doubtful batch's horizon would be simpler, but a quiet client would then see "unknown" whenever its
  replica froze.
- **A replica leaves strays too,** when it forwards a batch again to a new primary. It now drops an answer to the earlier attempt if
  the later one could still run and contradict that answer.

## Two mistakes in the first version

It put the horizon *inside* the window, by an eighth and at most one checkpoint interval. Reviews found both halves wrong. A retry in that
last stretch was within the promise and yet unguarded. And with tiny checkpoints, a client 400 ms away could never name a horizon that was
still good on arrival: it wrote nothing. Now the horizon is the configured limit itself, and history is kept beyond it, by an eighth and at
most 64 MiB or a minute. A rebuild of 4 GB copies 1.6% more for that.

## What it costs

- A client that has been quiet for longer than the grace pays one more round trip to its replica.
- When a replica dies, a retry in flight whose id is past the window but not yet expired ends as unknown. The lab retries ids
  of every age, so it sees one to four such calls at each kill.
- A new primary proposes nothing until it has executed the log that it inherited, which might change the retention.
- The pipeline holds at most a third of the window. Only the simulator's windows are that small, and two of its scripts had
  to be rewritten.

## Later: a false alarm left calls in doubt

On eight cores `rolling-restart` ended one call as unknown in two runs of six. We suspected the shutdown. With every dropped link
traced, in four more runs no shutdown dropped one. But one to five times a run a *sound* replica was silent for 13 to 16 ms, often while
another process was starting, and its clients [left it in haste](fast-client-failover.md). They closed the connection, so the answers that came a moment
later were never read, and every batch in flight was a stray for good. A retry in one, of an id past the window, then had to end as unknown.

More patience would have cost every real freeze its latency. Now a dropped link stays open until its writes are answered, for 0.6 s at most,
and only a call whose receipt is in question waits for that. If the stray's answer names the same position, the stray ran nothing, and the receipt
stands. Any other answer, or none, leaves the call unknown as before. Sending such a call a third time was not built: it could have run as new
when we already held its receipt.

A kill or a long freeze still costs those one to four calls. Nobody can say what became of that copy.

## Later: less work for each batch

Each answer read the clock and worked the horizon out afresh, and each proposal walked the oldest segments twice (ff3ee0f). Neither was needed for safety.
Any horizon is safe to recommend, so an answer now carries the last tick's, but for a refusal of a horizon, which must name a better one. And
a batch is proposed only if its horizon is sure to be retained, a test that is unchanged. Whether it is already doomed only chooses between refusing it and
waiting, so that is asked second. `steady` showed no difference: 1.05 cores on the primary after, and 1.05 and 1.07 before.
