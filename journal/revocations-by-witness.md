# Those who cannot read the log hear of revocations from the replicas

**Status: current.**

## The problem

[Revocations are kept in the log](revocations-in-the-log.md). A client has no log, and a blank replica has none yet. So both [accepted a revoked key](bugs/ports-revoked-key-is-accepted-without-the-log.md).
They must ask a replica, and the one that they ask may be the thief, who can answer that all the others are revoked.

## The options

| Option | Verdict |
|---|---|
| A file beside `ca.crt` | That was the first design. A forgotten copy fails open. |
| The authority signs the list | `member remove` and `RevokeAll` run without `ca.key`, and a company's authority signs no such list. The thief could still show an old one. |
| Refuse whatever any replica calls revoked | One revoked key would lock a client out of the cluster, and one replica that is behind would undo an `unrevoke`. |
| Use no replica until a quorum vouches for it | A client with one address, and `status`, `init` and `resume`, must work without a quorum. |
| Each replica states its list, and the hearer holds a vote | Chosen. |

## The vote

The hearer keeps one statement for each slot. It drops the witness that the most others call revoked, until no witness accuses another. In a tie the one that was heard first stays. The newest list of those that remain is in force.
So forged lists lose as long as they come from fewer slots than the honest ones. An old key cannot take the vote of a replacement that has been heard.

A replica never hears a key that its own list revokes. It stops hearing once it has served clients, so a replica of another log cannot make it refuse anyone from then on.

## How a statement travels

A replica staples it to its certificate, in the TLS field for an OCSP response, if the dialler asks by ALPN. So it arrives before any request is sent, on both ports, and needs no cluster version: older builds neither ask nor answer.
Stapling it always would break TLS libraries that parse that field. Beacons would have carried it too late for the first connection, and to no client.

An open connection makes no new handshake. So a replica also puts the statement in the health that it announces on a batch stream. And a starting replica makes one more handshake when a peer's beacon shows another list.

Our first version made a replica await its peers' lists whenever it had executed nothing. That included every replica that restarts before its first checkpoint, and a test of restarts beside a frozen peer caught it. Only a blank replica waits now.

[One case remains](bugs/ports-revocation-needs-a-witness.md).
