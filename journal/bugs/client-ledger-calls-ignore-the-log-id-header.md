# `Transfer` paid although its header named another log

**Status: fixed.** Found by an independent check of the API.

**How it showed.** A JSON `Transfer` with a wrong `Ledgerlog-Log-Id` was applied. Such a writer has no other way to name its log.

**Cause.** Only the admin service read the header.

**Fix.** One interceptor guards both services, streams included. The shortcut for small gRPC calls leaves a call with a wrong header to that interceptor.

**Test.** `TestALedgerCallThatNamesAnotherLogChangesNothing`.

**Cost.** One more search of each call's headers.
