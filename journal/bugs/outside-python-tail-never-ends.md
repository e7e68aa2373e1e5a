# Python's `tail` goes on after `close`, and never reports a revoked certificate

**Status: open.**

**Found by.** An independent check of a5bef346 for faults that other projects' clients have had.

**How it showed.** After `close`, the iterator connected to the next replica and went on. After `certs revoke`, it made handshakes for ever, and neither yielded nor raised.

**Cause.** In `_replicas.py`, every error without a `Failure` is retried on a new channel. That includes the cancellation by `close`, and a refused handshake.

**Possible fix.** None has been tried. Raise once the client is closed, and once every address refuses the handshake.

**Test.** `TestPythonsTailEndsWhenItsClientIsClosed`, in clients/open_thin_bugs_test.go, is expected to fail. It needs `clients/run`. No test covers the revocation.
