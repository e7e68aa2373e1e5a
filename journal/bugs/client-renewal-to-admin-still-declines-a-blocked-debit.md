# After a renewal from write to admin, a connected Go client's debit of a blocked account is declined

**Status: open.** Found by an independent check of the Go client. It remains of [an earlier bug](client-renewal-to-a-wider-role-needs-a-restart.md).

**How it shows.** A connected client's certificate is renewed from the write role to admin. Its debit of a blocked account still gets `debits-blocked`. No money moves wrongly, but the decline is final, and uses up the id.
Make a new `Client` after such a renewal.

**Cause.** A connection keeps the role of its handshake, and `Link.CheckRole` looks for a wider role only after a denial. This use of the admin role gets a receipt, and no denial. The client can't tell beforehand which debit needs the role.

**Attempt.** A prototype compared the roles each time that a link's writer ran. It passed the marked test and the other tests of renewals. It was left out for three reasons, which come from reading it:

- It calls the program's `GetClientCertificate` on the path of every write, so a slow callback delays payments. A limit of one call a second would only make that rarer.
- A hedged copy is encoded for the spare before the spare's writer runs, so that copy could still go with the old role.
- The client gives up a working connection although no call needs the new role. If the replicas refuse the new certificate, all payments then stop.

A safe fix watches the certificate in the background, and opens the new connection before it closes the old.

**Test.** `TestATransferIsSentWithTheAdminRoleOfARenewal` in `client` is expected to fail.
