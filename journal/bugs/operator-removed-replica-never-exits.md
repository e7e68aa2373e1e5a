# A removed replica that is started again, or that was down when it was removed, runs for ever and never exits with status 4

**Status: open.**

**How it showed.** Only a replica that is connected at the moment of its removal exits with 4. Any other logs "bad certificate" without end.

**Cause.** A replica learns of its removal from the primary, but the removal revokes the slot's certificate, so no peer talks to it again.

**Fix.** None has been tried yet. Record the removal in the data directory, and let peers tell a removed slot so.

**Test.** `cmd/ledgerlog/testdata/removed-while-down.txtar`, which is expected to fail: `scripts/known-bugs -v operator-removed-replica-never-exits`.
