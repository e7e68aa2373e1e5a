# After a handover on an idle log, a delayed retry could still pay twice when retention was lengthened

**Status: fixed.**

**How it showed.** An independent check of [the hold on expiry](client-lengthened-window-pays-twice.md) found it. With `retain_age` at 26 s, the log was idle for 14 s, the primary handed over,
and the log was idle for 14 s more. Then retention was lengthened. A retry that was sent within the new window, and delayed, paid twice.

**Cause.** A view's first entry repeats the age of the entry before. A replica restarted its count of idle time only if that age changed, or if a tick found no primary. After a quick handover
it added up both idle periods, and so gave a later horizon than the hold allows for. Our tests of the hold had one idle period, and no handover.

**Fix.** A replica carries at most 5 s of idle time past any new entry. That is within the 10 s by which the hold lets a horizon lead the log. Horizons under a window of less than 5 s are as before.

**Test.** `TestAHorizonDoesNotAddUpTheIdleTimeOfTwoViews`.

**Cost.** After such a handover, a replica may have used 5 s of that lead, and so has that much less time to hear of a commit.
