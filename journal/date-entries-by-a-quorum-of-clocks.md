# Entries are dated by a quorum of clocks, and history ages by running time

**Status: current.**

## The problem

An independent review put the primary's clock a day ahead for one second, with `retain_age` set. All five replicas erased 4 GB of history,
a transfer that was 27 seconds old ran again, and every later receipt stayed a day ahead. An entry's time was the primary's wall clock, it could
never go back, and retention compared such times. So one number did two jobs, and one machine chose it.

## Why our tests missed it

The simulator already made clocks jump by up to an hour, and did expire history early. But its oracle asked whether an expiry was justified *by the
entries' own timestamps*, and a wrong timestamp justifies itself. Nothing compared a timestamp with true time. The lab's checker had the same flaw,
and the lab could not touch a clock. We had also written the behaviour into the guarantees as a limit, so nobody looked for it as a bug.

Both oracles now take time from outside the system under test: the simulator from its event queue, and the checker from the witnesses' clock.

## The decision (16cb95e)

Each entry carries a *time* and an *age*. The package `internal/consensus/clock` supplies both.

- **The time** is the primary's wall clock, held to within 0.1 s after a time that f+1 clocks have reached. With sound clocks, that is the same stamp as before.
- **The age** grows with the primary's monotonic clock, but only as far as f peers' monotonic clocks confirm, and only within a view.

Clock readings ride on the protocol's messages, 24 bytes each, so a new primary has read the clocks of those who elected it. Nothing waits for agreement.
The work is 39 ns for each message, with no allocation (`BenchmarkMessage`).

## Options

Those marked "mutant" were built, and the simulator rejects them. The others fell to an argument.

| Option | Why not |
|---|---|
| The time that f+1 wall clocks have reached, and nothing more (mutant) | In a bare quorum that is the slowest clock. One clock that is behind stops the log's time. |
| When clocks disagree, go on by the primary's monotonic clock | A bad oscillator makes both of a machine's clocks fast, and a time that is ahead can never be taken back. So every replica keeps such a holdover clock, and f+1 of those must have reached the time. |
| Refuse to commit until clocks agree, as TigerBeetle does | A broken time service would stop payments. |
| Readings in beacons only | An election can end before the first beacon after a cold start or a partition. Its first receipts would bear a time from before the outage. |
| Age by the agreed time of day (mutant) | A jump of all clocks, or an outage, still shortens the window. |
| Age by the primary's monotonic clock alone (mutant) | One fast clock shortens the window. |
| Let the log's time go back once all clocks are put right | Receipts would be right sooner. But readers could no longer search the log by time, and a deadline that has passed would come back. |
| Follow a jump of all clocks slowly | It limits the harm of a short jump. But a cold start must jump, and a true correction of a day would take a day. |

The price of a time that never goes back is stated in [the guarantees](../docs/guarantees.md#clocks): after most clocks were ahead, receipts stay misdated for as long as the jump was.

## What went wrong on the way

- The stopwatch's buckets first held two election timeouts. A randomised test counted 1.49 s in 0.88 s, against a bound of 0.6 s more than the truth: a full bucket
  and one late refill can both be spent. The buckets now hold half as much.
- The age first made an entry's header 8 bytes longer. That moved every checkpoint in the simulator's scripts, and two of them no longer reached their cases. The header now keeps its
  size: an index and a view take 48 bits each, and the commit number is a 32-bit distance.
- Those 8 bytes also failed `TestEntriesOfVeryDifferentSizesArePulledOnce`, which allows a catching-up replica to fetch 10% too much. That weakness is older, and remains. Over 20 seeds the
  waste was 3.7 to 10.3% before this change, and 5.0 to 11.1% with the longer header. It comes from asking a second donor for entries that are late. The test's five seeds happen to pass.
- A second independent review hung execution on every replica. The primary kept leading, so the log kept ageing. A write that had never been answered
  expired when execution resumed, and its retry ran again. We had taken "has a primary" to mean "serves writes". The age now stands still once an entry has waited
  an election timeout with nothing executed (`ageClock`). It goes on while writes are refused for want of space, because expiry is what frees space.
  Our own script `late-copy-in-flight` had used this very stall to age the log. It now uses a window that is shorter than an election timeout.
