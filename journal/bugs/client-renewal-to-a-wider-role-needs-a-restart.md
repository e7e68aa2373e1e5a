# A connected Go client stays denied after a renewal gives it a wider role

**Status: open.** Found by an independent check of the Go client. It remains of [a bug in reloading certificates](client-renewal-with-another-role-is-ignored.md).

**How it shows.** A connected client with the read role gets a renewal with the write role. Its transfers still fail with `ErrDenied`, for as long as its connection lasts. Nothing is lost, and a new `Client` with the same `tls.Config` pays.

**Cause.** A client presents its certificate only in a handshake. `noteFailure`, in `client/retry.go`, keeps the link after a denial, so a healthy stream keeps the old role.

**Why it is not fixed.** No fix was built, for lack of time. To drop the link at every denial would put the other writes in flight in doubt, and cost a handshake for each denied call.
The fix to try is to record the certificate that each connection presented, and after a denial to replace the connections whose certificate is out of date, once their requests have ended. That must cover the spare, the readers' links and the pooled connections of admin calls.

Until then, make a new `Client`, or run `ledgerlog certs revoke NAME --keep-latest`, which closes the old connections.

**Test.** `TestAConnectedClientGainsTheRoleOfItsRenewal`, in `client`, is expected to fail.

**Cost.** None, since nothing has changed.
