# A replica with many readers answered `ReadLog` with an empty page, although the log had records

**Status: fixed.**

**How it showed.** Of 600 readers of position 1, about half got success and no record, which means the end of the log.

**Cause.** One timeout covered both the wait for new records and the wait for a turn to read, and both ended in an empty page. Our tests read up to a known position, so an empty page only made them ask again.

**Fix.** A page is empty only at the end of the log. A reader that gets no turn in 4 s is refused as `OVERLOADED`, with `try_another`. The second checker now polls with `ReadLog`,
and fails a page that is neither full nor current.

**Test.** `TestAReaderThatGetsNoTurnIsNotToldThatTheLogIsEmpty`.

**Cost.** A gRPC `Tail` that gets no turn in 4 s ends with that refusal, and its client must resume. Before, it waited without limit.
