# After a renewal from write to admin, a connected Go client's debit of a blocked account was declined

**Status: fixed.** Found by an independent check of the Go client. It remains of [an earlier bug](client-renewal-to-a-wider-role-needs-a-restart.md).

**How it shows.** A connected client's certificate is renewed from the write role to admin. Its debit of a blocked account still gets `debits-blocked`. No money moves wrongly, but the decline is final, and uses up the id.

**Cause.** A connection keeps the role of its handshake, and `Link.CheckRole` looks for a wider role only after a denial. This use of the admin role gets a receipt, and no denial. The client can't tell beforehand which debit needs the role.

**First attempt.** A prototype compared the roles each time that a link's writer ran. It passed the marked test and the other tests of renewals. It was left out for three reasons, which come from reading it:

- It calls the program's `GetClientCertificate` on the path of every write, so a slow callback delays payments. A limit of one call a second would only make that rarer.
- A hedged copy is encoded for the spare before the spare's writer runs, so that copy could still go with the old role.
- The client gives up a working connection although no call needs the new role. If the replicas refuse the new certificate, all payments then stop.

**Fix.** A link with the write role asks for the certificate once a second, in the background. If the role is wider, the client opens a new connection, and only then drains and drops the old one.

**Test.** `TestATransferIsSentWithTheAdminRoleOfARenewal` and `TestARenewalThatTheReplicasRefuseStopsNoPayment` in `client`.

**Cost.** One timer a second for each such link. A renewal takes up to two seconds to be noticed, and a debit within those still goes with the write role.
