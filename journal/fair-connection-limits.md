# Connections are shared fairly among certificates, and a file lists revoked certificates

**Status: partly superseded.** The file of revocations is gone: [revocations are kept in the log](revocations-in-the-log.md).
Unauthenticated connections now have [limits of their own](limits-before-authentication.md).

One client could take every connection of a replica, and so lock the operator out. Connections are now shared max-min fairly among
certificates. The second half of this entry describes the first way to revoke a certificate.

**Older words on this page,** and what they mean:

- a *seat* and the *lobby*: an admitted connection and the pending connections
- a *stranger*: an unauthenticated connection

---

Both are in `2fbbd3a`. Only the chosen options were built.

## Connections

**The problem.** `max_connections` was first come, first served, and was enforced before the handshake. One certificate, or anybody
who could open sockets, could fill a replica, and then `ledgerlog status` was turned away like the rest.

| Option | |
|---|---|
| A limit for each certificate | The reference user has 40,000 sessions on one. Any limit that allows that protects nobody. |
| Places kept for the admin role | `status` uses the least certificate that will do, and in plain text everybody is an admin. Strangers could still fill those places, since the role is known only after the handshake. |
| **Seats for the ledger's callers, and a lobby for the rest** | Chosen. |

Nobody is refused at the socket. A connection takes a seat at its first call on the ledger, and on a full replica takes it from
whoever has most, as [memory](client-memory-quota.md) is taken. Status, health and metrics need no seat. The lobby has 256 places beyond
the seats, and makes room by closing the oldest of whoever has most there, going by address until there is a certificate.

The limit on open files would have shut the operator out all the same, so `max_connections` is now lowered to fit it.

**Left.** A refusal now costs a handshake. A flood from the operator's own address, or from hundreds of others, can close an
operator's connection before it has shaken hands. A client that loses its seat loses the answers that were on their way.

## Revocation

| Option | |
|---|---|
| A signed list of serial numbers, as in X.509 | It needs `ca.key`, which we tell operators to lock away. And it needs the serial number of a certificate whose file a renewal may have overwritten. |
| An entry in the log | One command would do for all replicas, but not in a stalled cluster, nor for a blank replica, which must trust its peers before it has any log. |
| **A file of names and times, beside `ca.crt`** | Chosen. It is copied and reloaded as certificates are. |

A line refuses every certificate of that name whose validity began before the time, and new ones are dated no earlier. Each open
connection, on either port, registers with the credentials, and the reload that revokes it closes it. A replica rereads the files every second.

**Left.** A replica that wasn't given the file doesn't know, and only `status --as NAME` shows that. A Go client checks a replica's
certificate when it dials, and not afterwards.
