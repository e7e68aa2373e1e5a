# A transfer paid on an upgraded stream although `Ledgerlog-Log-Id` named another log

**Status: fixed.**

**How it showed.** An independent check of the clients sent the header with `GET /stream`. The Go client names its log in each request, and was not affected.

**Cause.** The guard is an interceptor of RPCs, and the upgrade is no RPC.

**Fix.** The upgrade checks the header too.

**Test.** `TestAnUpgradeThatNamesAnotherLogIsRefused`.

**Cost.** None.
