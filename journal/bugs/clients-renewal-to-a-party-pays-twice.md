# One call of the Go client paid twice after its certificate was renewed as a party's

**Status: fixed.** Found by an independent check of the clients.

**How it showed.** A running client's certificate was renewed from the write role to a party's, and the old one was revoked. 25,885 calls of one cent left a balance of 25,889.

**Cause.** A reload took any client certificate of the cluster. Each party has its own ids, so the client's own resend or hedge on a newer connection was a new payment.

**Fix.** A name keeps its space of ids, in three places.

- `certs client` refuses to write a certificate over one of another space. That protects a program that restarts, and so the clients for Python and Java, which read their files only once.
- `LoadTLS` ignores such files, and goes on presenting the old certificate.
- A `Client` does the same for a program's own `GetClientCertificate`.

[The manual](../../docs/parties.md#moving-a-writer) says how to move a writer. The finder's script now stops at `certs client`. If it deletes the old certificate first, none of 262,848 calls pays twice while each replica is paused in turn.

**Test.** `TestAClientKeepsTheSpaceOfIDsInWhichItBegan` in `client`. `TestARenewalMayChangeAClientButNotAReplica` and `TestNoRenewalIsIssuedForAnotherSpaceOfIDs` in `internal/server/pki`.

**Cost.** A client whose files were replaced in that way is denied once its old certificate is revoked, until it restarts. Nothing protects a program that is restarted on such files, and then repeats an old id.
