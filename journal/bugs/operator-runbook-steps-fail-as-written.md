# Three procedures in the runbooks fail when they are followed as written

**Status: open.**

**How it showed.** Replacing the authority fails with "private key does not match public key". Moving a replica by SIGHUP leaves its old address in
the log. `salvage` needs a client certificate that deploy/README.md does not install, and as root it leaves files that the replica's user cannot read.

**Cause.** `loadAuthority` pairs `ca.key` with the first certificate in `ca.crt`. The other two are gaps in the runbooks.

**Fix.** None has been tried yet. Look for the certificate that matches the key, and mend the two runbooks.

**Test.** `cmd/ledgerlog/testdata/new-authority.txtar`, for the first of the three, which is expected to fail: `scripts/known-bugs -v
operator-runbook-steps-fail-as-written`.
