# A capitalised key in the cluster file bypassed the checks on numbers

**Status: fixed.**

**How it showed.** `[Log] retain_size = 200` founded a cluster that kept 200 bytes of history.

**Cause.** The TOML decoder ignores the case of keys, and the check for a missing unit did not.

**Fix.** Every key must be in lower case, at any depth.

**Test.** `TestAnErrorComesWithItsKeyAndRemedy` in `internal/server/config`.

**Cost.** A file with a capitalised key no longer loads. The error names the key.
