# An account id of all zeros was declined, where the manual promises `INVALID`

**Status: fixed.**

**How it showed.** An independent check named the zero id as an account in a `Transfer`, and in a leg on a `Stream`. Each was declined, which takes a position and spends the operation's id. No money moved.

**Cause.** `Op.Validate` and `DecodeOp` check that the operation's own id is not zero, but not the ids of its accounts.

**Fix.** The client port and the Go client refuse such an operation (`Op.CheckAccounts`). The decoder still accepts it, since logs may hold some.

**Test.** `TestAnAccountIDOfAllZerosIsInvalid`.

**Cost.** Such an operation fails its whole batch, as any invalid one does. An earlier Go client may have put other calls in that batch. None of them commits.

**A gap in the first fix.** An independent check of the fix found that the retry of a batch which an earlier build had committed got `INVALID` during an upgrade. The port now refuses the id only from cluster version 6 (`TestBeforeVersion6ABatchThatNamesTheZeroAccountGetsItsReceipts`). After that, or with the new Go client, such a batch's operations must be looked up.
