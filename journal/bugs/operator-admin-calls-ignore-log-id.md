# Admin commands ignored `--log-id`, so a change meant for one cluster could delete the history of another

**Status: fixed.**

**How it showed.** `ledgerlog set retention --size 1KB --age 0 --yes --log-id OTHER` succeeded, and a retried payment then ran twice.

**Cause.** `Options.LogID` reached only the client's stream. Admin calls use connections of their own, and named no log. No test gave an admin call a log id.

**Fix.** Every admin call names its log in the header `Ledgerlog-Log-Id`, and one interceptor in the server checks it, so a new call cannot forget to.
A client that was given no id names the log that it is bound to. A replica that knows of no log refuses everything but `GetStatus`, so `init --log-id` cannot found a
second log in place of the named one.

**Tests.** `TestAdminCallsForAnotherLogAreRefused` and `TestAdminCallsPassOverOneReplicaOfAnotherLog` in `client`.

**Cost.** One optional request header.

**What remains.** A replica of an earlier build ignores the header.
