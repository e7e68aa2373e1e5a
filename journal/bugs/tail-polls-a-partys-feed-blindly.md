# `ledgerlog tail` gave a party no ownership to resume with

**Status: fixed.**

**Found by** an independent check of the fixes to holds and parties.

**How it showed.** Two runs with an assignment between them showed money leaving an account, and never the money that had come in.

**Cause.** The command took `--ownership`, but printed one only in an error.

**Fix.** A party's JSON lines have `ownership`, and a run in text ends by naming it on the standard error.

**Test.** The command's script `payments`.

**Cost.** None.
