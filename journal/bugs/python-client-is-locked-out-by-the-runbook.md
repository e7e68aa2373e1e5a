# The runbook for a new authority left the Python client locked out

**Status: fixed.**

**Found by** an independent check of [the removal of authorities](user-replaced-authority-still-pays-through-a-front.md).

**How it showed.** After the last step, every write of a running Python client had an unknown outcome.

**Cause.** That step had come to say that our own clients need no restart. The clients for Python and Java follow `ca.crt`, but keep the key that they began with, as their README says.

**Fix.** The step restarts every client but Go's, as a5bef346 needed too. The check's script restarts nothing, and its control is now the runbook.

**Test.** None, since no code has changed.

**Cost.** None.
