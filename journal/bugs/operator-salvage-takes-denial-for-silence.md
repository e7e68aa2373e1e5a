# `salvage` took a refused certificate for a replica that is not running, and forked a healthy cluster

**Status: fixed.**

**How it showed.** With a revoked certificate, the plan said "no answer, so not compared" of four running replicas that had a primary, and the salvage went ahead.

**Cause.** Every error of a status call counted as "not running". The tests salvaged only beside replicas that answered or had been killed.

**Fix.** `salvage` takes a census (`cmd/ledgerlog/salvage_census.go`), in which every other slot must be accounted for. Either its replica answers, or the operator names it with `--without`.
No error proves that a replica is stopped. A refused connection did count at first: see the review below.
Two things cannot be waived: a refused certificate, and a silent replica that its peers still hear. The plan prints each error.
The command also refuses a directory of another cluster than the cluster file's, one of another log than `--log-id`, and a log whose salvaged successor is running.

**Test.** `cmd/ledgerlog/testdata/salvage.txtar`.

**Cost.** A salvage beside machines that are switched off needs `--without`, and without it waits for `--timeout` before it refuses.

**What remains.** The disk of a stopped replica cannot be compared. The plan says so, and the operator is told to keep that disk.

**Review.** An independent review found that [a firewall could pass for a stopped replica](operator-salvage-takes-a-firewall-for-a-stopped-replica.md), which is fixed.
It also found that a salvage with `--log-id` refused to be run again once it had stored the new id. It now accepts the old id too (`TestASalvageThatNamesItsLogCanBeRunAgain`).
