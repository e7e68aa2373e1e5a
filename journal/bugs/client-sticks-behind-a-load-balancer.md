# A Go client whose only address is a load balancer stays for ever with a replica that is not ready, and all its calls fail although a new connection would work

**Status: fixed.**

**How it showed.** The replica behind the connection begins to recover. Every call fails for ten minutes, while a new client commits at once.

**Cause.** The dialer assumes that an address always leads to the same replica, so it never dials again an address whose replica says that it is not
ready.

**Fix.** When its replica is not ready, the client dials the same address again, after all the others. It gives up a new connection that stays not ready, after a second at first, and then after up to eight.
A client with three or more addresses probably has the replicas' own, so it waits one to two minutes instead: thousands of clients must not load a stalled cluster with handshakes.

**Tests.** `TestAClientBehindALoadBalancerLeavesAReplicaThatIsNotReady` and `TestAClientWithTheReplicasOwnAddressesSeldomDialsThemAgain` in `client`.

**Cost.** While no replica is ready, a client with one or two addresses makes a handshake every few seconds. Behind a load balancer, a replica that answers only pings is still left only after 10 s, since there is no spare to compare it with. That is the time which [the API](../../docs/api.md#how-the-go-client-fails-over) states.

**Review.** An independent review found that three load balancers could all lead to the two replicas that were not ready, and the client then waited for up to two minutes. Three addresses that lead to two replicas
must show one slot twice, so the client now takes that as a sign of a load balancer. The test is `TestAClientBehindSeveralLoadBalancersFindsAReplicaThatIsReady`.
