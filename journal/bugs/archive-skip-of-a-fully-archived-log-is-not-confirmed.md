# `archive skip` asked for no confirmation if the whole log was archived

**Status: fixed.**

**How it showed.** Every position was archived, but some history could not expire, because one of its objects could not be read back. `archive skip` then took effect without a question.
The replicas could now delete that history, although theirs might be the only readable copy.

**Cause.** `SkipArchive`, in `internal/front/api`, asked only if the skip reached beyond the archive's progress. From cluster version 6, history also stays until it has been read back and released, and a skip overrides that too.

**Fix.** The skip also asks if it covers retained history that is archived but not released. The question names both kinds of history.

**Test.** `TestASkipOfHistoryThatWasNotReadBackNeedsConfirmation`, in `internal/front/api`, with a fake replica.

**Cost.** From cluster version 6, nearly every skip needs a confirmation.
