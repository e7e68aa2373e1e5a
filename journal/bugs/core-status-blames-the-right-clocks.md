# Status blames the two right clocks if one of only three running replicas has a slow clock

**Status: open.**

**How it showed.** An independent check of power cuts resumed three replicas of five, one with a clock an hour slow. Status said that the other two were an hour ahead, and nothing of the slow one.

**Cause.** With only a quorum in touch after a restart, `Clock.update` takes the slowest clock for the agreed time. That is a lower bound, but `describeClocks` treats it as the truth.

**Fix to try.** Blame a clock only if a quorum contradicts it. Otherwise say that the clocks disagree, and show each.

**Test.** `TestStatusBlamesNoRightClockBesideASlowOne`, in `internal/testing/sim`, is marked as expected to fail.

**Cost.** None yet.
