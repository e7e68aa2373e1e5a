# A test of the bound on readers failed now and then, because the server had already ended its first readers

**Status: fixed.**

**How it showed.** Under the race detector on a starved machine, `TestOneCertificateCannotTakeTheLogFromTheOthers` took 32 s, and found a place free for one more reader.

**Cause.** The test was wrong. It fills all 1,024 places with readers that read nothing, and the server rightly ends such a reader after 30 s. `TestReadersThatTakeNothingAreBounded` had the same race.

**Fix.** Both tests turn that timeout off. `TestAnUnreadTailIsEnded` tests the timeout itself.

**Test.** Those tests. The second is now stricter, since only the readers' departure can free their places.

**Cost.** None.
