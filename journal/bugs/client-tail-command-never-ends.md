# `ledgerlog tail` without `--follow` never ended if all of history had expired

**Status: fixed.**

**How it showed.** On a quiet cluster with `retain_age`, the command waited for the next write, and ignored `--timeout`.

**Cause.** It waited for a record at or after the log's end, and none was retained. `Client.Tail` has no deadline.

**Fix.** The command asks for position 1, learns the oldest position from the refusal, and ends if that is beyond the end. It fails if it waits longer than `--timeout` for any page.

**Test.** `cmd/ledgerlog/testdata/answers.txtar`, for the expired history. **Cost.** One more connection if history has expired.
