# `verify` and `inspect` ignore the first Ctrl-C or SIGTERM

**Status: fixed.**

**How it showed.** An independent check found it by reading the commands. A `verify` that is told to stop goes on for as long as the history takes, which may be hours. It holds the directory's lock, so the replica cannot start.

**Cause.** The program turns the first signal into the end of a context, and these two commands took no context.

**Fix.** They give up their read when the context ends, as `salvage` does, and exit with 1.

**Test.** `TestAnInterruptEndsALongReadOfADirectory`.

**Cost.** None.
