# Revoking a certificate with thousands of connections paused all writes, and deposed a healthy primary

**Status: fixed.**

**How it showed.** With 8,000 connections of one certificate at the primary, its revocation paused other clients' writes for 0.4 s, and usually caused an election.

**Cause.** The replica's loop closed the sockets one by one, at about 50 µs each.

**Fix.** The loop only marks each connection, whose reads and writes fail from that moment. Another goroutine closes the sockets. So when a replica reports the new version of the settings,
no revoked connection can send or receive anything, as before.

**Test.** `TestEnforcingARevocationDoesNotWaitForSocketsToClose` in `internal/front/api`.

**Cost.** None.
