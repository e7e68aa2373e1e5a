# Status reported a closed connection in place of a replica's revocation

**Status: fixed.**

**How it showed.** With one replica revoked, 17 of 150 runs of `status` said only "use of closed network connection" of that replica.

**Cause.** The client learned of the revocation from another replica's handshake, and closed the socket under its own call.

**Fix.** A read or a write on such a socket names the revocation, as all of 150 runs then did. The error is no denial, since the call may have taken effect.

**Test.** `TestASocketThatARevocationHasClosedSaysWhy`.

**Cost.** None.
