# Behind a firewall that rejects connections to the client ports, `salvage` began a second log beside a cluster that was serving

**Status: fixed.**

**How it showed.** An independent review stopped one replica of three, and salvaged its directory from where the other two's client addresses refused connections.
`salvage` called both "not running", and went on. The replicas' machines need only each other's peer ports, so such a firewall is ordinary.

**Cause.** A refused connection to the client address counted as proof that the replica was not running.

**Fix.** A first fix dialled the peer addresses too. But a firewall may reject both ports, and it then sends the same packets as a machine whose replica is stopped. So no error counts as evidence any more.
Before `salvage` changes anything, every other replica must answer, or the operator must name it with `--without`, as for `resume`. A refusal at both ports only ends the wait, and lets the plan be printed.

**Tests.** `salvage-walled-off.txtar` and `salvage-firewall.txtar` in `cmd/ledgerlog/testdata`, and `TestAProxyWithNoReplicaBehindItCountsAsARefusal`.
The scripts `coldstart`, `runbooks` and `salvage`, and the outside check, now name their stopped replicas. They do so also where a salvage must be refused for another reason.

**Cost.** Nearly every salvage needs `--without`, so a script that omits it now fails, with nothing changed.

**What no command can check** is the operator's word. A replica that is named counts as stopped, unless it answers, refuses the certificate, or is in touch with a replica that answers.

**Review.** It held in an independent review. One error asked the operator to vouch for one replica, but offered a flag that named all the silent ones. It now asks about them all.
