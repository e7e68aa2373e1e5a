# A Go call that timed out could match `ErrWrongLog` or `ErrDenied` because of another call

**Status: fixed.** Found by an independent check of the Go client.

**How it showed.** After one caller had sent a wrong `After`, or lacked a role, sound calls that timed out matched the same error.

**Cause.** The client kept one last error for all calls, and a list of the failures to leave out of it. The list was incomplete.

**Fix.** The list now names what is shared: overload, a replica that is not ready, and a log that lacks what the whole client has seen. Any other failure stays with its own batch.

**Test.** `TestAnErrorNeverHasTheCauseOfAnotherCall`.

**Cost.** None.
