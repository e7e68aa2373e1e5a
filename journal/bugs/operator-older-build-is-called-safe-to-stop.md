# `--safe-to-stop` allowed every step of an upgrade that cannot work, and the error advised wiping each disk

**Status: fixed.**

**How it showed.** Against a build from before cluster versions, status said "5 more may fail". The new build refused each directory and advised an empty one, so three steps wiped three disks.

**Cause.** That build reports no quorum, and the missing field was read as a quorum of zero.

**Fix.** A report with no quorum gives no spares, and makes nothing safe to stop. The error for a directory of another format now says not to wipe it. docs/upgrades.md says that such a build cannot be upgraded.

**Test.** `TestAReportWithNoQuorumMakesNothingSafeToStop` in `internal/base/status`.

**Cost.** None.

**What remains.** Data cannot be carried over from such a build, which was never a release.
