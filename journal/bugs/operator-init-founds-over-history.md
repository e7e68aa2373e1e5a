# `init` founded an empty ledger beside running replicas that held the old one

**Status: fixed.**

**How it showed.** A cluster had grown from three to five, and the first three still had their first cluster file. They lost their disks. `status` advised `init`, and `init` succeeded.

**Cause.** A blank founder awaited only the slots of its cluster file. It did poll the other two, but called the roll as soon as its own three had answered.

**Fix.** A blank founder awaits every slot that a peer names, and every process with a log that has polled it. It also refuses if any replica's watermark names a commit, so no survivor need be running.
In both cases `status` says that the cluster has had a log, and does not advise `init`.

A test of the exact limit later found two more cases, each with a link that works one way. A frame of version 5 may name a generation in place of its log, and a blank founder dropped such a survivor's polls.
And a blank replica that a survivor had polled did not tell the founder. Both now count.

Every replica now [keeps a watermark by default](../a-watermark-by-default.md), so that refusal needs no flag.

**Test.** `default-watermark.txtar` in `cmd/ledgerlog`, the script `init-beside-survivors`, and `TestInitFoundsBesideSurvivorsOnlyIfNoBlankReplicaHasHeardOne`, which has both sides of the limit below.

**Cost.** To discard a ledger on purpose, the watermarks must be deleted too. The cluster files of a new cluster must agree on its slots.

**The last case.** Blank replicas that have lost their watermarks too, which no survivor has yet reached and whose files name none, hold exactly what a new cluster holds.
That was once taken for a proof that nothing could help, but it assumes that only replicas hold evidence. A replica now founds an empty ledger only if the call names the cluster.
`init` does so only if it can spend the one-time file that `certs` made, or is given `--new-ledger NAME`.
`TestInitFoundsNoLogBesideSurvivorsThatItCannotReach` and `new-ledger.txtar` test that.

A record of each founding beside the operator's certificates had been rejected, because any other machine would lack it. A permit has the opposite default: a machine that lacks it is refused.
