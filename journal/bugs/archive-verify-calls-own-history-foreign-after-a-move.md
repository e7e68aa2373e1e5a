# Just after a move or a repair, `archive verify` called sound history another branch's

**Status: fixed.** An independent check of the archive found it.

**How it showed.** The same archive got a new URL, after some history had expired. Until the next batch, `archive verify` warned of a fork.

**Cause.** A move or a repair resets the progress, and the command took that for history which had never been verified.

**Fix.** The command says that no upload has finished yet, and to run `backup` first. It cannot pass, because only that upload tells a copy of the bucket from another branch's.

**Test.** `TestAnArchiveThatHasYetToBeginIsNotCalledForeign` tests a new function, so it was not run without the fix.

**Cost.** The command still exits with 1 meanwhile.
