# Status said "available" on the word of a primary that its quorum had left

**Status: fixed.**

**How it showed.** The simulator found it: `ledgerlab sim --seed 3476` broke "status never lies". Most of seven replicas were grey, and the loops of the primary and of one follower
were each held up for seconds. The other five moved to later views, and needed 2.6 s to elect a primary, which then answered no write either.
Status said "available" for 5 s, in which no write was answered.

**Cause.** Status trusts one report about the whole cluster, and preferred a replica that is ready and has a primary to one in a later view. A replica whose loop is held up
repeats its last report until its watchdog replaces that, after 3 s. So the old primary's report outranked five that showed that its view could commit nothing more.
Those five refused writes while they had no primary, so the two seconds after which status says "stalled" began again when the election ended.

The preference is old. Other fixes changed the seed's schedule, and no seed of CI had met so long an election, a held-up loop and a stall in a row.

**Fix.** A report loses that preference if so many members vote in later views of the same log that the rest are no quorum (`deserted` in `internal/base/status/overview.go`).
Only the assessment of reports has changed. Replicas do and send what they did before.

**Test.** `TestADesertedViewDoesNotMakeTheClusterAvailable`, and seed 3476.

**Cost.** None for writes. During an election, status may say that the cluster is unavailable a little sooner than it did.
The rule needs the reports of the members that have left. If only a held-up replica answers, its report still stands until its watchdog replaces it.

**It came back,** as seed 2834 at aa991ea7. The primary had stepped down, and six of seven members had no primary. Their links were too poor for a poll to succeed, so all stayed in the same view, and none counted as having left it.
The seventh, whose processor handled 2 KB/s, still followed. Now a member that is electing has left the view too, a view whose own primary has left is deserted, and a deserted report never makes the cluster available,
even if it is the best that there is. The test is `TestFollowersThatHaveNotNoticedTheLossOfTheirPrimaryDoNotMakeTheClusterAvailable`. Seed 2834 passes at aa991ea7 with this change alone.
