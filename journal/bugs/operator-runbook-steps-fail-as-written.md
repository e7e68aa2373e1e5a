# Three procedures in the runbooks fail when they are followed as written

**Status: fixed.**

**How it showed.** Replacing the authority fails with "private key does not match public key". Moving a replica by SIGHUP leaves its old address in
the log. `salvage` needs a client certificate that deploy/README.md does not install, and as root it leaves files that the replica's user cannot read.

**Cause.** `loadAuthority` paired `ca.key` with the first certificate in `ca.crt`. The other two were gaps in the runbooks.

**Fix.** `loadAuthority` takes the certificate that matches the key, and the runbook says how to make a new authority. The runbook for a stalled move says to run
`member set` once the cluster has resumed. The runbook for a salvage names the certificate and the user, and `salvage` refuses to write as any user but the files' owner.

**Test.** `cmd/ledgerlog/testdata/new-authority.txtar`, and `TestSalvageRefusesAUserWhoseFilesTheReplicaCouldNotRead`. `stalled-move.txtar` follows the steps for a stalled move. The steps that install a certificate and change user have no test.

**Cost.** Root can no longer salvage a directory whose files belong to another user.
