# The receiver pulls a rebuild, and donors keep no session

**Status: current.**

A large rebuild takes hours, during which donors trim their logs and delete old segments. So the receiver drives the copy. It
pulls chunks that it can verify, follows the newest checkpoint, and stores the live log while it copies the state.

**Older words on this page,** and what they mean:

- *rot*: corruption
- to *settle* on a checkpoint: to pin it as the target
- the *stage*: the staging queue
- an account's *terms*: its fixed attributes

A checkpoint that has *slipped away* is one that no donor has any longer.

---

**The problem.** Copying 2 TB takes five hours. Meanwhile some 700 checkpoints come and go, donors
trim their logs to the last two, and retention deletes the oldest segments. Donors can't hold
anything back for that long, and either end may crash. [docs/rebuild.md](../docs/rebuild.md) says what
we built; this is why.

## Choices

- **The receiver pulls, and donors keep no session.** All that is copied is committed and checks
  itself, so any reply is good however late it comes. A lost message, a dead donor and a view change
  are then one case: a request lapses. We did not try a pushed stream.
- **No progress file.** A partial blob is resumed by hashing what it holds. That needs no sync on the
  way, and can't disagree with the data after a power cut. Repair is the same code, started from the
  damaged file.
- **The log is staged while the state is copied.** Otherwise the state must arrive before the donors
  trim the log behind it, which fails once it takes longer than two checkpoint intervals. With
  staging, any link faster than the log will do. The stage is a nameless scratch file: making it
  durable would save only the balances, and only after a crash in the last stage.
- **A fresh checkpoint at the end** (8af7d88). At the baseline the last ten seconds went on executing
  up to 256 MB of log. Now the rebuilder asks the primary for a checkpoint about two seconds before
  its segments end. It voted 1 to 4 s after its last chunk.
- **The accounts' terms first** (e98d0d0). Of that, the install took 2.9 to 3.1 s, with the link idle:
  touching 640 MB of memory, decoding ten million accounts and hashing their ids. None of it depends on
  which checkpoint is installed, since terms never change. They are now copied before the segments and
  loaded meanwhile, which leaves 30 MB of balances for the end, and less log to execute after it. In
  two runs minutes apart, the vote came after 41.4 s and then 37.5 s, where the ideal is 37.3. The price
  is that a replica which was merely away holds two sets of accounts for its whole copy, not just its end.

## What we got wrong

- **Settling too eagerly.** After a checkpoint had slipped away, the copy settled on the next at
  once. It then needed two intervals' segments before it could start on the log, and lost that one
  too, for ever, on any link under 1.5 times the log. A test at 1.35 times found it (925eab1).
- **"Caught up" at the first answer.** A blank replica on a quiet, trimmed log never began its copy.
  The simulator found it (8f103a8).
- **Naming the checkpoint to lease.** With ten checkpoints a second and a 52 ms round trip, any that
  the receiver named had gone by the time that the donor heard. An independent check found a replica
  at "99% copied" for a minute (`scenarios/hostile/treadmill.toml`). A donor now leases its newest
  instead and says so, and keeps up to two seconds of log while anyone is fetching (fb97c68). That
  replica votes in 5 s.
- **Timeouts on a slow link.** Requests that were only waiting in line were made again, until the
  link carried nothing but repeats. A request now stays alive while earlier ones are being answered
  (2856dfd). The first form of that let a stray repeat of an old reply extend every wait.
- **The link was not what clients felt.** With the network quiet, p99 still rose by 12 ms every
  0.55 s, once for each segment: indexing read it back in one 64 MB read, and the logs' syncs waited.
  Reading in small pieces (fb97c68, 1d3d96a) took the primary's site from 28 ms to 12.2. Deleting
  was next. Unlinking ten segments held up syncs for as long as 24 and 57 ms in two trials, and
  shortening them 2 MiB at a time for 3.5 ms (2ae5d97).

## Limits

- A segment must be retained for longer than it takes to fetch: a few round trips, plus its time on
  the link.
- A donor leases one checkpoint. Two replicas that settle on different ones, over links so slow that
  they need a lease, finish one after the other.
- Chunks are checked against SHA-256. Log entries have only a checksum and a chain, which stop rot
  and bugs but not a peer that forges on purpose.
