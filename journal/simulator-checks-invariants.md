# The simulator checks the protocol's invariants, and mutants check the simulator

**Status: partly superseded.** The oracle no longer excuses
[a process that stops on a full disk](disk-headroom.md#why-our-tests-missed-it), and no longer
[judges expiry by the timestamps in the log](date-entries-by-a-quorum-of-clocks.md#why-our-tests-missed-it).
[Corrupt memory](confirmed-checkpoints.md#why-our-tests-missed-it) is now a fault. The lists of probes and mutants are those of
their day.

The simulator runs the real code under random faults, and stops at the first broken rule, before any client is harmed. A *mutant*
is a bug that we plant, to show that the simulator catches it. A *trap*, now called a directed fault, is a planned sequence of
faults inside a random run. The *storm* is the phase of a run that has faults.

**Older words on this page,** and what they mean:

- the *floor* and the *ceiling*: a copy's minimum and maximum rates
- an *offer*: a donor's inventory
- a *preview*: a prefetch
- a replica's stored *promise*: its hard state
- a *pulse*: a keepalive
- *rot*: corruption
- the *throttle*: the rebuild's rate control
- a *twin*: a second process with the same replica's certificate

The mutants are now run with `go run ./internal/testing/mutants`.

---

`docs/testing.md` says what it does. This is why, and what came of it.

## Choices

- **Check the rules, not only the clients.** A broken rule harms a client only if several more faults
  line up. So the simulator watches every frame, state and disk, and stops at the broken rule. Most
  mutants below are caught that way.
- **A model, and a witness.** Outcomes, positions and balances come from a model of 100 lines. Where
  retention falls depends on the segment format, and a model of that would be a copy of the code. So a
  real store that suffers no fault supplies the retention point, which is checked against the settings,
  and the hashes that all replicas must match.
- **Each seed draws a few kinds of fault**, and traps follow the outlines of known hard cases. With wipes
  alone, compaction overtook a copy in about one seed in eight. With a trap for it, in 48% of the long
  run's, and 53% since the trap was tightened.
- **Jobs interleave at disk calls**, as coroutines, so a read can race with a deletion. The price is that
  the simulator must know which lanes wait for which (`wouldBlock`), or it hangs. It has found no bug so far.
- **A mutant counts as caught only by a broken promise.** Not by a panic, a changed script output, or,
  for a safety mutant, a stall. That showed three weak scripts, and that scripts must be played to their end
  before their output is compared.

## The long run

`ledgerlab sim --seeds 100000` at a286f1d: **all passed.** 40,034 clusters of three, 49,933 of five and 10,033 of
seven; 76 simulated hours in 14 min 51 s, on at most six cores of a busy machine. Earlier attempts found the bugs
below. After the last change to a trap, seeds 1 to 10,600 passed again. All 100,000 passed again at 6befd42, the last
change to the code, with compaction overtaking a copy in 54% of them. `go test` runs seeds 1 to 600, and CI 300 more
for each core.

```
   times   seeds  rare path
  123681   63213  checkpoint replaces the log
   52494    9828  election fails
   11085    6954  follower replaces uncommitted entries
    6727    5348  founding is repeated
  271146    3118  hung disk silences a replica
       7       7  leadership moves nearer to a quorum
    3512    1821  primary on a stalled disk hands over
    4426    2037  primary that cannot execute hands over
  103137   56093  primary without a quorum steps down
  600059   76541  pulse stands in for a slow stream
   23745   18111  rebuild: a checkpoint slipped away
     682     636  rebuild: a copied blob went bad
   12309    3217  rebuild: a donor sent a wrong piece
    6182    2452  rebuild: a donor sent wrong entries
       4       3  rebuild: asked the primary, as the followers were too slow
   52268   38215  rebuild: called for a checkpoint
  656406    6011  rebuild: gave up expired segments
  124133   63348  rebuild: installed a checkpoint
    2653    2177  rebuild: kept chunks that were on the disk
   88268   43628  rebuild: moved to a newer checkpoint
    4745    3502  rebuild: repaired a blob
   14449   10860  rebuild: staged the log on disk
    6977    6159  rebuild: the log overtook a copy
  318003   34202  rebuild: took a piece from a slow donor
    3579    2891  rebuild: took the checkpoint that a donor had leased
  276863  100000  roll call begins
  121897   67053  roll call closes
   25452   18074  roll call fails
     130     130  roll call finds a better log
    2853    2803  roll call seats an unlisted disk
    5930    2424  roll-call answer has gone stale
     408     384  rotten log entry prompts a checkpoint
  218072   93457  seat
      80      78  second process on a slot gives up
   26332   26332  sim: a bare quorum carries on
   93919   40538  sim: ambush
  151098   66269  sim: checkpoint checked against the disk
  112013   48252  sim: compaction overtakes a copy
   88951   34248  sim: crash in the middle of a job
   72062   35683  sim: crash while starting
 1081018   73708  sim: frame outlives its sender's disk
   26092    8176  sim: full disk stops a process
  165501   29429  sim: id is used again after it expired
   16002   16002  sim: init is interrupted
    1998    1451  sim: init is sent to another replica
21272130   66142  sim: job dawdles at a disk call
   76137   32196  sim: old image
   48811   13802  sim: orderly stop
  107567   29251  sim: power cut
 2873149  100000  sim: promise checked against the disk
 1724907  100000  sim: read answered
 1123936   85308  sim: retry recognised
  148814   22699  sim: rot
     178     176  sim: rotten log stops a process
   22876   12840  sim: twin
  272602   83357  sim: wipe
 3666777  100000  sim: write acknowledged
 3427411   96958  sim: write refused
  361012   64710  sim: write's outcome unknown
   10546     594  store: a read found rot
    4879    2475  store: damaged checkpoint passed over
11641277  100000  store: execution used a preview
 5086710   70404  store: execution waits for the disk
 1322028   32175  store: execution waits for the index
     389     263  store: opened without its accounts
   28398   13335  store: segment indexed again
 1047569   54278  store: segments expired
    4997    3397  store: the scrubber found rot
    1362    1270  stored view above the primary's
     273     183  unseated vote is dropped
    7232    4726  unseated voter starts over
  171167   77420  vacate
  143268   65131  view change
    5711    2535  vote shows a better log
```

## Mutants

`go run ./scripts/mutants` at c97e9a5: **all 41 caught**, in 2 min 35 s on six cores. Seeds are tried only where no
script catches the mutant. One that a script catches as "P4" may have done what the script says must never happen.

```
ack-before-fsync                 ack-follows-fsync (P1), deposed-primary-read (P1), 24 more scripts
ack-names-a-stale-tail           long-stale-tail (P5)
blank-replica-votes              expired-too-soon (P3), paper-deadlock (P3), 7 more scripts
blobs-are-not-synced             expired-too-soon (P1), late-forward (P1), 3 more scripts
donor-serves-uncommitted-log     paper-state-transfer (P1), pending-vacate (P4), 4 more scripts
doubtful-write-is-refused        seed 7166 (exactly once)
first-offer-ends-the-pull        quiet-rebuild (P5)
forward-outlives-its-view        late-forward (P4)
gap-in-index-means-new-id        seed 29 (P2)
init-founds-a-second-log         init-after-unnoticed-commit (P1)
last-normal-view-raised-early    paper-state-transfer (P1)
log-is-not-synced                ack-follows-fsync (P1), deposed-primary-read (P1), 24 more scripts
longest-log-wins                 seed 980 (P1)
new-view-truncates-the-log       paper-state-transfer (P1)
no-roll-call                     interrupted-init (P5), paper-deadlock (P5), 3 more scripts
no-second-ask                    stale-roll-call-answers (P1), twin-leads-the-calls-view (P2)
old-entries-commit-by-count      ack-follows-fsync (P4), long-stale-tail (P4)
one-donor-expires-history        expired-too-soon (P5)
pending-vacate-unlists-a-slot    pending-vacate (P4)
primary-counts-unsynced-copy     long-stale-tail (P4)
read-before-execution            seed 1 (P2)
read-before-view-is-settled      seed 38 (P2)
read-joins-an-earlier-round      seed 48 (P2)
read-without-confirmation        deposed-primary-read (P2)
recovering-replica-acks          ack-follows-fsync (P3), deposed-primary-read (P3), 24 more scripts
replaced-entries-fill-pipeline   replaced-proposals (P5)
reseated-answerer-confirms       twin-leads-the-calls-view (P2)
restart-keeps-its-seat           paper-deadlock (P4), two-old-images (P4)
roll-answer-before-fsync         ack-follows-fsync (P1), deposed-primary-read (P1), 24 more scripts
roll-call-commits-on-a-quorum    init-after-unnoticed-commit (P4), interrupted-init (P4), 6 more scripts
roll-call-ignores-a-better-log   seed 107 (P1)
roll-call-on-a-bare-quorum       paper-deadlock (P4), pending-vacate (P4), 1 more scripts
rot-is-served                    seed 200 (P1)
scrubber-skips-segments          rot (P5)
stored-view-is-ignored           stored-view-above-primary (P5)
twin-stands-in-for-answerer      twin-in-roll-call (P5)
vote-before-fsync                ack-follows-fsync (P1), deposed-primary-read (P1), 14 more scripts
vote-with-better-log-counts      overtaken-candidate (P4)
votes-before-history-is-stored   expired-too-soon (P1), interrupted-init (P1), 8 more scripts
votes-counted-by-slot            paper-forgotten-vote (P4)
votes-on-uncommitted-seat        ack-follows-fsync (P3), deposed-primary-read (P3), 24 more scripts
```

## Bugs that it found

All were stalls (P5). It found no lost write and no wrong answer.

| What happened | Why | Fixed in |
|---|---|---|
| A blank replica never began to copy from a quiet cluster (about 1 seed in 10) | It took the first offer that had nothing for it to mean that it had caught up. That ended the survey, and each new survey ended the same way. | 8f103a8 |
| Followers that were all behind never pulled from the primary | The same loop, while waiting for a follower to have the entry. | 8f103a8 |
| A new primary's stream to a follower stuck for ever | The follower acknowledged the end of its stale tail, which the primary didn't know, so the flight never emptied. It now acknowledges what they share. | 8f103a8 |
| A roll call waited for ever | It had seated a twin, which died. The slot's other process answered the heartbeats. | 1fec2d4 |
| One lost request held up a copy for 8 s and more | Each of a run of very late replies more than doubled the time allowed for the next. | a35ed44 |
| A copy stuck on a checkpoint that nobody had whole | Followers were preferred even when only the primary had a usable one. | fe99315 |
| A roll call waited for a copy that could never end | The only holder of that checkpoint had been wiped, and the log couldn't overtake the copy until it ended. | fe99315 |
| A copy never ended while checkpoints came faster than a few round trips | Whichever checkpoint it named had gone. Donors now lease their newest instead. | fb97c68 |
| Two copies crawled from one donor while another sat idle | Far donors waited for the near one's throttle to settle, which it never did. | 7423498 |

The first, third and fourth have a script and a mutant. The others have neither, and only long runs would
show them again.

## Where the test was wrong

Each change is to what "healed" means, or to a check. An independent check reviewed all but the third.

- Healing at first left links and operators' ceilings narrower than the live log, and some seeds had segments
  so small that each manifest was nine times the log since the last. No copy can end then. Healing now lifts
  those limits, and likewise a disk too slow to copy at the log's rate (40 KB/s, against about 20 KB/s of log to each
  of two copies, plus their segments and checkpoints).
- We also slowed the load during recovery, calling very frequent checkpoints unrealistic. **That was wrong.** The
  review reproduced the starvation with real processes. It was fixed (fb97c68) and the full load is back.
- Bulk frames were timed when they were queued, so one moment at a tiny pace blocked a link for minutes. They
  now queue as in the real transport.
- "Slot taken" is excused if the slot has had a twin. It [used to be](bugs/protocol-stopped-clock-says-a-slot-is-taken.md) while some replica's clock was stopped, too.
- A checkpoint's check excused any missing file during a copy, and none after one was given up. It now excuses
  only expired segments, on a disk that has had a copy.

## What it missed

- Five holes that were then found by reading ([code-reviews.md](checks/code-reviews.md)), one of which breaks the protocol's
  safety argument. Tens of thousands of seeds had passed. Each now has a script.
- The livelock on thin links ([keepalives-bypass-the-backlog.md](keepalives-bypass-the-backlog.md)): its protocol links have no bandwidth.
- A slow replay after a power cut, which showed only at full size on slow disks.
- Random seeds had not caught "no second ask" or "a pending vacancy unlists a slot" after 4,000 tries, and took 3,300
  for "votes counted by slot". The scripts carried those. Passing seeds are evidence, not proof.
  Of the first 2,000 seeds, 15 now catch the first, by a lost entry, and 111 the second. The trap for stale answers had never
  worked: it needs a quiet cluster for longer than most storms last, a peer's poll deposed its caller, and its entry was sent
  into a cut. A tenth of the seeds now end with one long trap on a sound cluster. The second is caught by a new trap and a check
  of the rule itself, that a roll call has heard the roster that was truly committed, and not by a lost write.
- It costs 42 ms of CPU a seed; we had hoped for 30. The profile is flat: a quarter is allocation.
