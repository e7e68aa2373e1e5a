# Status blamed the two right clocks if one of only three running replicas had a slow clock

**Status: fixed.**

**How it showed.** An independent check of power cuts resumed three replicas of five, one with a clock an hour slow. Status said that the other two were an hour ahead, and nothing of the slow one.

**Cause.** With only a quorum in touch after a restart, the agreed time is that of the slowest clock. That is a lower bound, but status treated it as the truth.

**Fix.** Status blames a clock only if a quorum of clocks agree with the cluster's time. Otherwise it says that the clocks disagree, and by how much. The alerts follow the same rule, through `ledgerlog_clocks_undecided`: `LedgerlogClocksDisagree` then fires for the cluster, and `LedgerlogClockSkewed` for no replica.

**Test.** `TestStatusBlamesNoRightClockBesideASlowOne`, and "a slow clock in a bare quorum" in `deploy/alerts_test.yml`.

**Cost.** None.
