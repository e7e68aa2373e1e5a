# 500 idle Go clients dial a dead replica about 10,450 times in the first 5 s, where a deleted test allowed 250

**Status: fixed.**

**How it showed.** The clients make no call at all. After the first 5 s they go on at about 330 dials a second. No write is lost or delayed.

**Cause.** `dialUntilReady` in `client/internal/balancer/dialer.go` begins its back-off again each time that the goal of the dialer changes.

**Fix.** The count of failures stays with the replica. The old limit is below one dial for each client, so [the clients of a process share a circuit breaker](../slow-is-not-failed.md), which lets 20 dials a second
through to an address that is down. They also share each address's queueing delay, so that a quiet client does not take a queue for a fault.

**Tests.** `TestManyClientsSeldomDialADeadReplica` in `client` has the old limit of 250 dials, and `TestManyClientsSettleAtWhatAReplicaCanTake` the old limit of 10.
`TestOtherClientsFailedDialsDoNotKeepAClientFromItsReplica` checks that the breaker holds no waiting call back for much over a second. It holds an idle client for up to 10 s. So the 500 clients make about 20 dials in the first 5 s, and later 50 a second.

**Cost.** A process with many clients may find a restarted replica one back-off later, or about a second later if calls are waiting. Clients in separate processes each still dial a dead replica, up to four times a second while they have no other, and otherwise every 1 to 2 s.

**Review.** An independent review found that clients with a broken `Options.Dial` could keep another client from a healthy replica for 10 s, while its calls failed. That is now a second.
The review also restored the old check that every client is connected again 5 s after the death. One old check remains lost: 500 clients that start together, with no limit in `Options.Dial`,
make 1,000 needless dials of other replicas if handshakes are slow, where it allowed 100. With such a limit they meet it, and [the API's page](../../docs/api.md#how-the-go-client-fails-over) asks a process with many clients to set one.
No promise bounds those dials, which are one for each client and replica.
