# After the application's clock has been set back, a running Go client refuses for ever every call whose deadline is a time of day and is nearer than that step

**Status: fixed.**

**How it showed.** After a step of 10 s, each call with a deadline such as `time.Now().UTC().Add(5 * time.Second)` failed at once.

**Cause.** `Clock.At` subtracted the client's start from the deadline. Without a monotonic reading, that difference includes every step of the clock
since the start.

**Fix.** A deadline is converted by the time that is left until it.

**Test.** `TestADeadlineThatIsATimeOfDaySurvivesAStepOfTheClock` in `client/internal/timing`.

**Cost.** A call with a deadline reads the clock twice more.
