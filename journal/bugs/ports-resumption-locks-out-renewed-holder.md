# After a revocation, a client that resumed TLS sessions was locked out although it had its new certificate

**Status: fixed.**

**How it showed.** An operator renewed a certificate, and revoked the old one with `--keep-latest`. All new connections of a client with a session cache then failed, until it restarted.

**Cause.** A resumed session carries the old certificate. The server accepted the ticket, and only afterwards refused the certificate. The client's side of the handshake had succeeded, so it offered the ticket again.

**Fix.** The server checks a ticket's certificate before it resumes, with the same function that checks a handshake. If the certificate is revoked, or its authority is no longer trusted, a full handshake follows.

**Test.** `TestASessionTicketDoesNotLockOutAHolderWithANewCertificate` in `internal/front/api`.

**Cost.** A ticket holds a second copy of the certificate chain, and a resumed handshake verifies the chain twice.
