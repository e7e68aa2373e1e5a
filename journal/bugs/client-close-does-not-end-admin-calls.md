# `Client.Close` does not end admin calls: a change of settings that had not been sent goes on, and commits seconds after `Close` has returned

**Status: fixed.**

**How it showed.** `SetMaxAccounts` was waiting for paused replicas when the client was closed. It made its change when they woke.

**Cause.** The admin calls' loops never looked at the client's own context.

**Fix.** They now end with the client, and return `ErrClosed`.

**Test.** `TestCloseEndsAnAdminCallBeforeItsChangeIsSent` in `client`.

**Cost.** None.

**Review.** An independent review saw the test fail without the fix.
