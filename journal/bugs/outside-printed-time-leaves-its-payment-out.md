# A restore to the time printed on a receipt undid that payment

**Status: fixed.** Found by an independent check of the commands.

**How it showed.** `balance --at`, `statement --through` and `restore --to`, given the time that `transfer` had printed, left that transfer out.

**Cause.** Records have nanoseconds, and the text showed milliseconds, so the printed time was before the real one. Three commands also had three parsers of times.

**Fix.** Package `notation` prints and reads every time and position. A time has nine digits unless three are exact. We did not read a short time as the end of its millisecond: a restore would then keep payments after its target. Commands that change something still need a zone.

**Test.** `cmd/ledgerlog/testdata/typed.txtar`, and `TestAPrintedTimeReadsBackTheSame`.

**Cost.** Lines of text are six characters longer.
