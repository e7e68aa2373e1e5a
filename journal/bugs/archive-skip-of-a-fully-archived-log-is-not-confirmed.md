# `archive skip` asks for no confirmation if the whole log is archived

**Status: open.**

**How it shows.** Every position is archived, but some history cannot expire, because one of its objects cannot be read back. `archive skip` then takes effect without a question.
The replicas may now delete that history, although theirs may be the only readable copy.

**Cause.** `SkipArchive`, in `internal/api`, asks only if the skip reaches beyond the archive's progress. From cluster version 6, history also stays until it has been read back and released, and a skip overrides that too.

**Fix to try.** Ask if the skip reaches beyond what is released. Nothing has been built.

**Test.** `TestASkipOfHistoryThatWasNotReadBackNeedsConfirmation`, in `internal/api`, is expected to fail. With a fake replica, it shows the unconfirmed skip of history that is not released. That such history then expires is by reading `Archive.retainedFrom`.
