# The log says for whom a front may speak, and clients pick their fronts at random

**Status: current.** [Fronts](fronts.md) has the relay itself, and [the crowd's entry](fronts-under-a-crowd.md) the figures.

## Trust

The prototype's key could write as any bank and as any admin. A bank could therefore not run a front of its own, and a record could not show that one had been involved.

| Where to keep a front's writers | Result |
|---|---|
| In the front's certificate | A new bank would mean new certificates for every front, and taking one away would mean a revocation. |
| In each replica's cluster file | Replicas could disagree for ever, and nothing would show when a grant was made. |
| Writers sign each operation | No front would need any trust. But stock clients can't, and checking a signature costs more than a whole call. Not measured. |
| **In the log's settings, beside the revocations** | Chosen. It arrives with a checkpoint's manifest, and changes by compare-and-set. |

- **Replicas check a grant when a call arrives, and not in execution.** That is the rule for revocations too. A check in execution would need a new outcome, which would use up the payment's id.
- **A name may end with `*`.** Every checkpoint repeats the table, so it is bounded at 64 KiB. A hundred fronts that each listed 2,000 banks would need 2 MB.
- **A writer through a front is another row of the table of writers,** so a record is no longer than before. The price is a row for each pair: 200,000 for those banks and fronts, or about 30 MB by arithmetic.
  A front whose grant has a `*` can add rows by inventing names, [up to a bound](bugs/fronts-stolen-key-invents-writers.md).
- **The tag cannot say both "admin" and "through a front".** So no mistake in the relay can pass an admin's right on.
- **A cut's digest leaves the front out.** Its encoding is published, and auditors have programs for it.
- **A restore or a salvage drops the table.** Old history may have a grant that was withdrawn later, and addresses that serve the old log.

We first let clients accept a front's certificate at any address, as they do a replica's. Then a bank with a front of its own could have passed for a replica, and forged receipts
for any client whose traffic it could divert. So a front's certificate must name the host that was dialled, and fronts and replicas accept no front at all.
Go's TLS hides an IP address from the verifier, so a stock client that dials one must set a server name. For the same reason `clients.names` goes only into replicas' certificates.

The outside checker requires that a certificate is refused in every call that begins after `certs revoke` has ended. A front that is cut off serves until its lease ends.
We could have excused fronts from that rule, or made the command ask each front. The first narrows a promise, and the second can't reach the front that matters.
So the command waits out the lease, which takes three seconds. It does so [even if it knows of no front](bugs/leads-revoke-does-not-wait-for-a-removed-front.md).

**Clients that know only fronts take fronts for witnesses,** by the same vote as replicas, but only about other fronts, and only while they follow no replica.
A stolen key can then tie a client that knows just two fronts to itself, until it is revoked. That client sent it calls anyway. A list signed by a replica would prevent even this, but a front could replay an old list.

**A front passes on any list of revocations that the log holds.** The log's own bound of 64 KiB stays, and `certs revoke` says when it is reached. Every change of settings repeats the list, and a replica's loop decodes it, so a longer one needs another format.
The bound is the state machine's, and applies without fronts too. 862f73da's decoder rejects an entry or a manifest with a longer list, so version 6 cannot have one.
A name takes its length and 15 bytes, or 37 with `--keep-latest`, and covers all of its certificates. So the list holds 2,114 or 1,236 names of 16 bytes.
Version 7 could raise the bound, but "any length" needs entries that change one name, and a table in the checkpoint. Neither was built.

## Discovery

| Option | Result |
|---|---|
| Measure every front, as the client does replicas | A hundred handshakes for each of a million clients. |
| Measure a random six | One client in four of a site that has a fifth of the fronts would find none in its own site. |
| Move every client to fronts once the log has any | A batching client would pay an extra hop, and a firewall may hide the fronts from it. |
| **Rendezvous hashing within each site, and sites ranked as the given addresses are** | Chosen. It costs no handshake, and a new front draws only its share of the clients. |

A client uses fronts if it is given one, or sets `UseFronts`. The list goes once on each stream, and only to a client that asks, because 862f73da's checksum of a response would not cover it.
We first left the list out of the checksum as mere advice, and the test that flips every bit of a response refused that.

The recipe for stock gRPC first retried only `UNAVAILABLE`. Its test failed once in two runs: a front that is cut off ends a write as "unknown", whose code is `DEADLINE_EXCEEDED`.
