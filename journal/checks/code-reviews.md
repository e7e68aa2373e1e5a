# Six code reviews, and what they found that random schedules had not

**Status: current.**

Each section is one independent reading of the code, in the order in which they were made. A later section sometimes replaces a
fix from an earlier one. Tests and files have the names that they had then.

**Older words on this page,** and what they mean:

- *abridged*: in short form, with ordinals in place of account ids
- the *door* or *front door*: the API server
- the *exchange*: the batch stream
- the *floor*: a copy's minimum rate
- the *front*: the gateway
- a *gate*: a shared Bloom filter
- a *merge*: a compaction
- to *pack* a chunk: to compress it
- a *preview*: a prefetch
- a *pulse*: a keepalive
- a *rack*: a set of interleaved filters
- the *reaper*: the paced deletion of files
- the *reserve*: the follower lag bound, or the spare replica that it keeps close
- the primary's *rest*: the catch-up throttle
- *rot*: corruption
- the *screen*: the duplicate pre-check
- the *throttle*: the rebuild's rate control
- *toil*: busy time
- a *twin*: a second process with the same replica's certificate
- *waking*: the catch-up barrier after a pause

---

**Why.** Thousands of simulated schedules passed, but the roll call's second question had itself been
found by reading, after millions of schedules of a model had missed the need for it. So an independent
review went through the code with one aim: a schedule, within the promises, that breaks one.

## Found

Each has a script in `internal/sim/testdata/scripts` that failed before its fix. All but the fourth
also have a mutant. The first, third, fourth and fifth were fixed in 9df8f3f.

1. **Two primaries in one view** (`twin-leads-the-calls-view`). A confirmation showed "same incarnation,
   same view", which was taken to mean "not reseated since it answered". But a view belongs to a slot.
   A second process in the caller's slot can be elected in the call's view, and reseat one forgetful
   answerer after another. The caller then opened that view too, with a longer log that lacked an
   acknowledged write, and that log won every later roll call. In the script the others knew the write
   to be committed and would not drop it, so the cluster stalled for ever. Now an answerer that has
   become a voter doesn't confirm. The argument in `docs/protocol.md` had the same gap.
2. **One lost disk could end a cluster** (`expired-too-soon`). A replica that began to copy a checkpoint
   at once deleted its own segments that the checkpoint had expired. It could still acknowledge entries,
   but could no longer execute a retry of an id in those segments. With both followers in that state,
   wiping the primary left the whole log and nobody able to execute it. Now those segments go only when
   f+1 peers have that checkpoint or a later one, of whom one survives. Two other ways were weighed and
   not built. Never deleting early needs twice the disk after every long absence. Withholding
   acknowledgements until the copy ends makes a roll call wait on it. The cost of the way chosen: a replica
   that was long away needs room for both histories while fewer than f+1 peers are up to date.
3. **A primary that never proposed again** (`replaced-proposals`). Entries that another primary had
   replaced still counted against the 8 MiB pipeline, and were cleared only when the next entry was
   proposed, which a full pipeline prevents. Random runs never have that much in flight.
4. **A sound replica exited** with "slot taken" (`short-reigns`). A new primary presumes each seat's holder
   alive for one election timeout. A run of short-lived primaries added that up to the five seconds after
   which a claimant gives up. Now the holder must have answered that primary.
5. **One request took effect twice** (`late-forward`). A replica forwards a batch again to each new
   primary. The first attempt could arrive in a later view of the same process, and commit again: an id
   that had expired meanwhile was applied anew. A change of settings, which has no id, would have undone a
   later one. Now an attempt is good only in the view for which it was sent.

Also corrected: "until the damage is repaired" holds only for damage that a running replica finds. One
that starts on a damaged log has forgotten, and counts among the f until it votes again.

## Examined, and nothing found

This is reasoning, not proof.

- **Elections.** The derived last-normal view when a follower learns committed entries of an older view;
  competing uncommitted roster changes; voters that don't know they were unseated; a primary unseated by its
  own commit; votes delayed across a wipe.
- **The roll call.** Whether the first committed entry beyond the best log is always on listed disks, also
  when an earlier call seated unlisted ones; two calls at once; a stale call replayed to a blank disk;
  repeated and interrupted foundings.
- **Commit from anyone.** `Learn`, `Installed` and commit points in reports, during a campaign, a call or a
  write. Donors serve only what is committed and durable, and nothing while the log awaits a reset.
- **Reads and pulses.** A deposed primary, a round across a new incarnation, and repeated replies.
- **Refusals**, from the sequencer through the front and the API to the client's own retries.
- **The log on disk.** A crash between an install and the reset; torn replacements; trimmed files that come
  back; file numbers after a restart.
- **The search for retries.** Previews across expiry and installs, an index that is ahead of the store, merges
  of overlapping runs, and the two execution jobs.
- **The node's loop.** Hand-over between goroutines, and requests that arrive while it closes.

Not read: the transport, the blob and segment formats, the ledger's arithmetic, and the rebuild's pacing.

## Seen and left

These come from reading alone; none was reproduced.

- A request that is delayed for longer than history is retained, on its way from a client or within one
  view, is a new operation when it arrives. No bounded retention can tell otherwise.
- A vacancy that has reached one follower, followed by the loss of two other replicas, stalls three live
  voters: the follower has the best log, and too few seats in it. Three were then at fault at once.
  It has since been reproduced, and [stated as a limit](../roll-call-commits-on-joint-quorums.md#a-vacancy-that-is-half-replicated-a-limit-not-a-fix).
- When a node closes, a read that is already on its lane gets no answer; its connection is closed instead.
  Closing also waits for a lane that is stuck on a dead disk, though the node has gone silent by then.

## A second review

Another independent reader took most of what the first had left: the ledger, the store and its id index, blobs,
segments and the reaper, the client, the front door, certificates, and the transport's connections. It found no
way to lose a write, apply an id twice or give a wrong answer. It found two ways for a client to exhaust a
replica's memory. Each has a test that failed before its fix.

1. **A search kept every block that it read** (`TestASearchDoesNotKeepTheBlocksThatItRead`). A record's memo
   pointed into its block, and all records are held until the search ends. With memos of 1 KiB that was 41 KB
   for each id, and an operation that conflicts with one can be 21 bytes. By arithmetic, one preview of 2 MiB
   could hold 4 GB, on every replica at once. Now the memo is copied.
2. **Readers that took nothing had no bound** (`TestReadersThatTakeNothingAreBounded`). The bound on readers of the
   log covered reading a page, but not holding it, and one connection carries hundreds of streams. Now there are
   at most 1,024 `Tail` and `ReadLog` calls. Stuck ones can use those up, but the exchange's readers are counted apart.

The simulator has one thread, so a throwaway test also ran all the store's lanes and two readers as goroutines: on
a real disk, with off-heap tables, retention, retries, restarts and installs, against a second store's receipts.
It passed for 46 million operations (124 restarts, 62 installs), and for 3.7 million under the race detector.

Seen and left, from reading alone: requests that have only partly arrived on an exchange are bounded for each stream
(1 MiB on a connection of its own, 4 MiB over gRPC), but not in all. A holder of any client certificate who sends
gigabytes and finishes no message can have a replica keep them.

## A third review

Another independent reader took the changes that followed: [the roll call that doesn't wait](../roll-call-commits-on-joint-quorums.md), the guard against
late copies, the client's spare link, the screen for old retries, and the work on speed. Each finding has a test that failed before its fix.

1. **A transfer ran twice** (`late-copy`, second story; fixed in 8850c78). The primary refused a frozen replica's copy only if history
   had *already* expired. A quiet log keeps history past its age until the next entry runs, and a copy queued just behind that
   entry passed. Now it is refused if what its sender had not seen is past its age. An id that expires by size between the check
   and the execution is still new: closing that would put the check in the log itself.
2. **A batch lost its order** (`old-retry`; ddc0f75). A replica whose execution lagged took an expired id for a retry, and learned
   better only when the rest of the batch had committed. Now it goes by the primary's latest answer, and asks first if it has
   had none lately. That leaves the moments around the expiry, which the guarantees now state. To be exact, every batch with
   an old retry in it would wait for two commits in a row. That was not built.
3. **A roll call never committed** (`caller-copies-in-vain`; 090bd48). A random seed found this one. The caller was copying a checkpoint
   whose only holder had been wiped. It would have given up on the word of a peer that leads, but it led itself.
4. **A sound replica could exit** with "slot taken" (`TestARestartedReplicaOutwaitsItsPredecessor`). It gave up after five seconds,
   whatever the election timeout was. A timeout of two seconds, stretched threefold, is longer than that.
5. **A batch could be refused for ever** (`old-retry`, last story). While the screen's disk was stalled, four ids a tick went to the
   log, and a request with more was always refused. Now the oldest request goes whole, and later ones wait out its share.

**The roll call: nothing found.** Tried, by reasoning: a call that commits after a later one has closed, with its acknowledgements
delayed; answers to two calls in either order, across a wipe or by twins; a blank witness that is seated, or swapped for an
old image, before the entry commits; a seat that is taken up after it was vacated or the roll called again; an entry that
commits only behind a later call's; a caller that is unfit, or installs a checkpoint while it leads. All rest on one fact: at the
second ask every witness is still what it was when it answered, and none can acknowledge an earlier call afterwards.

The randomised model was also given the new rule, separately from its author's runs, with pulls, power cuts and a check of each new
primary's log. It lost no write in 10, 6 and 3 million schedules with five, three and seven replicas.
With schedules made mostly of roll calls and vacancies it lost none in 8, 4 and 3 million. A quorum of the new roster alone lost 10 of 3 million
of the first kind, and 38 of 300,000 of the second. Leaving out the pending rosters lost none of 300,000 of either, so these runs say little of that rule.

The simulator's changed checks were read against the old. Unanimity had to go, and `checkOverlap` demands what the argument
uses. `recalls` accepts only the very receipt that the log would have given. The scripts that changed demand no less.

**Also examined, and nothing found.** Whether the client can call a write refused after it has moved to its spare; late answers on a
dropped link; reads that are sent again; being cut off for memory; taking turns at the kernel; read rounds that ride on entries;
routes found in a preview; adding to the index beside its readers; accounts loaded ahead of an install; and the primary's rests.
The rebuild's throttle and the load generator were not read.

Seen and left: the client closes a link without discarding what it has not yet sent. After a partition the kernel may deliver
that late, which matters only if less history is retained than the kernel keeps trying for.

## A fourth review

Another independent reader took the third's own fixes, the screen as a whole, and what landed afterwards: the stretched election
timeout, the primary's rests, candidates that give way, and the client's patience with a backlog.

Random runs now check a batch's order (`checkBatchOrder`), and excuse only an id that was still retained two election timeouts
before its request began. They catch a replica that never asks first at seed 278. The first two findings are stories in `old-retry` that failed
before 318e22a, and both have mutants. Only the scripts catch those; 1,500 seeds did not.

1. **A batch lost its order, outside the stated exception.** A replica took the primary's last answer for fresh if it had just
   *arrived*. One that had been long on its way, or in a frozen replica's socket, vouched for an id that had expired long before.
   Now an answer counts as no newer than one election timeout after its batch came.
2. **A retry ran a second time, needlessly.** A replica that had asked first, and heard that the id was retained, still took its receipt back
   if the id expired before the rest of the batch committed. The guarantees allowed that, but nothing required it. Now that receipt is final, so a replica
   that asks first is exact. The exception came up 275 times in 1,500 seeds before, and 408 times in 6,000 after.
3. **The exception was no rarity.** A check on real processes, with a short `retain_age` and many old ids, met it in 26 of about 330,000 batches. Now a busy replica asks first
   too if an id is near its end (`Store.Fading`): within a batch's lifetime of its age, or a sixteenth of the size limit. Only batches with such an id pay the second commit,
   and that cost was not measured. The simulator, whose whole history can pass during one request, still meets the exception: 36 times in 1,500 seeds.

**That left the exception** for an expiry that could not be foreseen. The review weighed three ways to end it, and built none. Always asking first costs most
batches with an old retry a second commit. Never taking a receipt back lets a lagging replica say "conflict" of an operation that has committed.
A condition that the primary checks is exact only if the batch waits there until all that was committed has been executed.

That last judgement was wrong. The primary knows what it has yet to execute, and df6d0cf ends the exception that way, replacing all three fixes
([duplicate-pre-check.md](../duplicate-pre-check.md)). It was read in turn, and no wrong answer found. Two costs were seen, by reading alone. A batch with an old retry that is in flight at a change of primary
may end as unknown, where it used to be sent on unseen. And a batch that is turned back starts its lifetime afresh, and may join one that is turned back too.

**Seed 3881** failed P5 at be9a19d: seven replicas were level and serving, but one was still flushing after ten seconds. Maintenance tasks waited for their turn,
a step in every 70 ms, though the log was idle and no commit could be delayed. Now an idle log needs no turns.

**A script had lost its point.** The screen answered the retries of `expired-too-soon`, so they never reached the log, and only lucky seeds caught
its mutant. The script now stalls the screen.

**The changed tests.** `recalls` is exact, but the check around it accepted any receipt that the log had *ever* given, which a stale screen
could now repeat. No receipt may now be for a position that had expired when its request began. `unfit-for-its-seat` is stricter: under its old load the rot no longer
hits anything, and its mutant is still caught. `moving-target` changed only in the positions that it records. `stalest-disk` had lost its read of a replica
that has only just got its vote. It now reads both then and later.

**Nothing found,** by reasoning: the guard against late copies; a caller that gives up its copy; the stalled screen; timeouts that differ between replicas;
rests, which end with the straggler's progress or the budget; giving way, which is for two heartbeats; the dial queues; refusing calls for a backlog.

Seen and left, from reading alone: a client doesn't call its link stalled while the probe on its spare is slow or refused, and tries no third replica. If the link's
replica answers pings but its loop hangs, and the spare's is bad too, that lasts until the spare lapses, ten seconds later.

## A fifth review

Another independent reader took [the horizon](../horizon-stops-late-duplicates.md), [bookmarks](../bookmarks-shorten-replay.md), [ordinals in the log and lazier merges](../less-write-amplification.md), packed chunks,
the client's new steering, admission, and [connection limits and revocation](../fair-connection-limits.md), and read the protocol's core again. All but the second
finding have a test that failed before the fix. The second was seen in a script, and has a test that fails without the grace.

1. **A client could make a restart drop the log** (`wal/forgery_test.go`; 4025320). Frames are found by searching for a tag, which came from the
   file's number, and those counted from 1. So a memo could hold a valid frame. One with an index at or before the checkpoint is taken to
   have replaced all that followed, and every replica holds the same memos. It takes the write role and a right guess at number and offset.
   It had always been possible with a torn entry or, by reasoning, a reused file. Since bookmarks it needed neither: the glance at each file's first
   512 KiB cuts a larger first entry short, and went on to search its body. The glance now believes only a frame at offset 0, and numbers start from 48 random bits.
2. **A retry in the last stretch of the window could move money twice,** against the guarantees' bold sentence. The script `overturned-answer` showed it
   and called it right. [History is now kept beyond the window](../horizon-stops-late-duplicates.md#two-mistakes-in-the-first-version).
3. **A call could end as unknown for no reason** (`TestAClientThatWaitedForAReplicaKnowsItsHorizon`). A client that had waited for a replica
   to recover kept the horizon from when it had dialled.
4. **A pull could be held to the floor** (`TestACopyThatIsGivenUpNoLongerSlowsThePull`). A copy that was given up while far ahead of its indexing left
   that count behind, and it slowed everything that the process fetched until its next copy.

**Nothing found,** by reasoning: bookmarks that are stale, torn, ahead of the log or older than an install; the index beside them; a restart's backdated
clock; each way in which the client gives an attempt up; refusals; abridged transfers in groups, previews, twins and the screen; finding runs by
their neighbours; chunks that are verified on another lane; results that overtake the stream; and the protocol's core, but for founding and its codec.

The simulator's segments are too small for drafts. `TestDraftsSurviveAnyRunOfRestarts` mixes kills, power cuts, rot and logs that end early, and
reads the segments back. It passed 3,000 seeds of 30 restarts, and runs 100.

**The changed tests.**

| | |
|---|---|
| `stalest-disk` | Its first read was answered or refused as timing had it. It now comes at the first moment that the replica takes requests. |
| `TestACopyAtItsFloorGainsWhatThePrimaryGivesUp` | It now sets the primary's flag itself, so nothing showed that the flag travels. A second test does. |
| `TestRebuildFromBothEndsLeavesFewRuns` | It allows 40 runs where it allowed 20. The old bound now holds of the runs that an id asks. |
| `TestWritingKeepsPaceWithIDs`, `TestLessMemoryCostsReadsByDegrees`, `TestBatching` | Looser, and left so: 18 runs for 10, merges before the measurement, and more requests from a far client. Each is the price of a design. |
| `overload` | Its target counts `commits`, which includes retries of refused transfers, so it reads higher than the `rate` of earlier reports. |
| `TestConnectionsAreBounded`, the checker's expiry by age, the scripts' scaled limits, the simulator's scrapped machines | As strict, or stricter. |

Seen and left, from reading alone: the grace is an eighth of a small window, so with 16 MB retained at 120,000 transfers a second, a request that takes
over 0.3 s to arrive may be refused every time. And results that overtake a congested stream share a connection with pulses and votes, and are not always small.

## A sixth review

Another independent reader took the index's gates, rack, sorter and parity, [the limit on accounts](../replicated-account-limit.md), [busy time](../bound-replay-by-busy-time.md), segments that are indexed
from memory, [links that are heard out](../horizon-stops-late-duplicates.md#later-a-false-alarm-left-calls-in-doubt), waking, and [shedding](../load-shedding-and-follower-lag-bound.md). Each finding has a test that failed before its fix.

1. **A run that was cut short could pass for an empty one, so that a retry moved money twice** (`TestARunThatIsCutShortIsNotTakenForAnEmptyOne`; 1aed9e5). Its last block
   is then a filter, with a good checksum, and a sparse filter reads as a trailer of zeros. It took a run of a few ids, first in the directory, cut at a block's end. The smallest runs had
   always been open to it, and parity had loosened the check of the length. A trailer must now account for every position.
2. **A gate hid ids that replaced others** (`TestAGateHidesNoIDsThatReplaceOthers`; 73205a0). Only the last resort after losing three disks rewrites positions. Runs were dropped then, but not their gate.
3. **A pause of 0.7 s could hold writes to a fifth or less for several seconds, with no overload** (`TestAPauseDoesNotMakeThePrimaryWaitForSlowReplicas`; 0e0fb7b). See [the reserve](../load-shedding-and-follower-lag-bound.md#the-reserve).

**Nothing found,** by reasoning, in the rest: memory that is freed or used again beside readers, calls that are refused alone, batches that are forwarded again within a view,
and settings that amend one another.

**The changed tests.**

| | |
|---|---|
| `late-copy` | Unchanged, but blunted: a replica that wakes now refuses the copy before the horizon is asked, and the second case no longer caught its mutant. A new case holds the copy on the wire, and does (5d985cc). |
| `hostile/late-copies` | Its three pauses of over 1.6 s are blunted likewise, and left so. Its cut links of the same lengths are not. |
| Five tests of merging in `idindex` | They now run without gates. Three of them, tried with gates, fail their bounds on the number of runs, as is intended. Gates have tests of their own for memory, pace and crashes, but no bound on disk space under retention. |
| `TestNoPowerCutCostsABookmark` | It skips the second of two reads, which loses nothing, and six cuts in seven under `-short`. |
| The simulator's seeds | An eighth now have large segments, and only two kinds of fault besides crashes. |
| `TestASlowLogIsBookmarkedByTheClock` | Gone with its rule. Its successor in the simulator is tighter where execution is slow, 0.5 s for 3. Nothing now tests a log that was quick to execute, and is slow only after the restart. |
| `TestMergesTakeOverWhenHistoryOutgrowsGates` | New. It allows 40 probes an id, a quarter more than the crowded limit, so it bounds the change-over only loosely. |
| `TestAnyDamagedBlockIsCaught`, `TestLessMemoryCostsReadsByDegrees`, the simulator's checks of refusals and checkpoints | As strict, or stricter. |

Seen and left: under a true overload, a reserve that is already far behind holds the primary to half the reserve's pace until it has caught up.
