# Behind a firewall that rejects connections to the client ports, `salvage` began a second log beside a cluster that was serving

**Status: partly fixed.**

**How it showed.** An independent review stopped one replica of three, and salvaged its directory from where the other two's client addresses refused connections.
`salvage` called both "not running", and went on. The replicas' machines need only each other's peer ports, so such a firewall is ordinary.

**Cause.** A refused connection to the client address counted as proof that the replica was not running.

**Fix.** Every peer address that is known for the slot must refuse the connection too, or close it within a second, as a proxy with nothing behind it does.
If one holds the connection, or is silent, the operator must name the slot with `--without`.

**Test.** `cmd/ledgerlog/testdata/salvage-firewall.txtar`, and `TestAProxyWithNoReplicaBehindItCountsAsARefusal`.

**Cost.** A proxy that holds connections open for a stopped replica makes `--without` necessary.

**What remains.** From a machine that is rejected at both ports, a running replica still looks stopped, unless some replica that answers is in touch with it.
The two send the same packets, so no check can tell them apart. The plan used to call such a replica "not running", and now says that it is stopped or behind a firewall; the same script checks that.
`salvage-walled-off.txtar` asks for a refusal there, and is expected to fail.
A salvage there loses no write by itself: it changes one directory, which the old cluster then refuses. The next step takes the operator to the other machines, and keeps their directories.
