# `certs revoke --keep-latest` could revoke nothing, while the list called the name revoked

**Status: fixed.**

**Found by** an independent check that followed the runbook's line for a leaked admin key.

**How it showed.** Without a renewal before it, the command spared the leaked certificate, and succeeded. `certs revoked` and a restore's plan then named no exception.

**Cause.** The command took whatever was in `NAME.crt` for the renewal. The API did not report the spared certificate.

**Fix.** `ledgerlog certs` marks a certificate that replaces another, with the organizational unit `renewal`. The command spares such a certificate without asking for a day. For any other it asks, or needs `--yes`.
Age alone would not do, since a first certificate can leak on its first day, and a short-lived one is always young. The mark alone would not do, since last year's renewal can leak.
Nothing can tell whether today's renewal has leaked. So every report of a revocation names the spared certificate, and says that it works.

**Tests.** `TestOnlyARecentReplacementIsAFreshRenewal`, and the scripts `runbooks` and `salvage-archive`.

**Cost.** A script needs `--yes` to spare a certificate from another authority, or from an earlier release. `Revocation` has one more field.
