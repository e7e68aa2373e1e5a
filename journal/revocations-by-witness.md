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

The hearer keeps each slot's latest statement, even from a replica that it refuses. A replica that states nothing accuses nobody. The vote is held for each certificate, which is refused if both of these hold:

1. At least half of the witnesses call it revoked. So a minority loses once the others have been dialled, whatever it states.
2. The accusers are not merely behind. Either one of them has a newer list than every defender, or one of them is *current*: it serves clients, and the hearer has an open connection on which it would announce a change.

A stale replica does not serve, and a remembered statement has no connection. So neither counts against a replica with a newer list, however many they are. The thief can state any index, but loses to a current witness.
A key that a current witness calls revoked cannot take that witness's slot, and accuses nobody.

When a replica that is not refused announces a new list, the hearer forgets the older statements, or else what it heard last week would outvote today's revocation. A witness that then repeats its older list keeps its vote, so a faulty replica cannot erase the majority again and again.

### The first vote was wrong

It chose one list for all: it dropped the most accused witness until none was accused, and took the newest list that remained. It assumed that an old list accuses only revoked keys. But after an `unrevoke`, or a second revocation at version 5, an old list accuses sound ones.
A sound replica does not accuse a stale one in return, so [one stale replica removed every other witness](bugs/ports-one-stale-replica-locks-every-client-out.md). And a refused certificate could not replace its slot's statement, so [an old memory could never be corrected](bugs/ports-client-that-missed-a-change-of-keys-is-locked-out.md).

| Repair | Verdict |
|---|---|
| The newest list wins | The thief states the largest index. |
| A plain majority of the statements | Remembered statements would outvote the one replica that a client still reaches. |
| Statements expire | It needs a tuned time. A client is locked out until then, and accepts a revoked key afterwards. |
| An older list counts only while its witness is current | Chosen. Without a current witness, a forged newer list looks exactly like a missed `unrevoke`, and is accepted. |

### Replicas as hearers

A replica never hears a key that its own list revokes. It stops hearing once it has served clients, so a replica of another log cannot make it refuse anyone from then on.

## How a statement travels

A replica staples it to its certificate, in the TLS field for an OCSP response, if the dialler asks by ALPN. So it arrives before any request is sent, on both ports, and needs no cluster version: older builds neither ask nor answer.
Stapling it always would break TLS libraries that parse that field. Beacons would have carried it too late for the first connection, and to no client.

An open connection makes no new handshake. So a replica also puts the statement in the health that it announces on a batch stream. And a starting replica makes one more handshake when a peer's beacon shows another list.

Our first version made a replica await its peers' lists whenever it had executed nothing. That included every replica that restarts before its first checkpoint, and a test of restarts beside a frozen peer caught it. Only a blank replica waits now.

[One case remains](bugs/ports-revocation-needs-a-witness.md).
