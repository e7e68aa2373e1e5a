# While wrong clocks made the log's time stand still, every cut after the first was declined

**Status: fixed.**

**How it showed.** An independent check of power cuts resumed three replicas, of which one had a clock that was an hour slow. With 5,000 accounts, cuts that were 3 s apart got `TOO_MANY_CUTS`.

**Cause.** The pause between cuts was measured only in the log's time.

**Fix.** From cluster version 6, the pause also ends once the log has aged by that pause and a second. The age alone would have been simpler, but it leaves out outages, and receipts do not show it.

**Test.** `TestCutsGoOnWhileTheLogsTimeStandsStill`.

**Cost.** None.
