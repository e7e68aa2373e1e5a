# An attack on the new rules of the clients' side, taken together

**Status: current.** An independent review read what the correctness fixes had added to the Go client, the client port, the gateway and authentication, and attacked how those rules combine.

## What broke

All but the last are fixed, each with a test that failed first.

- [A suspended client's call paid twice](../bugs/client-suspended-client-pays-twice.md). The fix for idle clients had caused that.
- [One replica's wrong position made a client refuse a sound cluster](../bugs/client-wrong-position-refuses-a-sound-cluster.md).
- [Clients that started together kept the replicas busy with measurements](../bugs/client-new-clients-measure-replicas-to-a-standstill.md).
- [One certificate's checks of what it had seen held up the others' writes](../bugs/ports-checks-of-seen-records-are-not-shared.md).
- [A storm of single old retries starved a large request](../bugs/client-old-retries-crowd-out-some-new-transfers.md). That is fixed, but a write that looks like the storm's own is still crowded out.

## What held

**Five real processes, with the race detector in replicas and clients.** Three runs of two to three minutes had a duplicate window of 6 s, of 2 s, and without limit, and committed 860,000 operations in all. The run with 2 s had the fix for suspended clients.
The faults were kills, wipes, freezes of up to more than the window, a kill of all five, and a freeze of all followers and then of the primary. Eight Go clients wrote and read, and three of them also tailed.
Stock clients used JSON, gRPC and gRPC-Web, on HTTP/1 and HTTP/2, with and without `after`, and left their unanswered attempts open while they tried other replicas.

No id was paid twice, no refused write committed, and every receipt matched the log. No balance was stale, no page of `ReadLog` was short, and no tail had a gap. No client refused the cluster, and there was no race, panic or leaked goroutine.

**Malformed bodies.** About 17,000 batches went to a fake replica, in eight content types on both versions of HTTP. They were cut, doubled, corrupted, given stray trailers, or given bad or tiny timeouts.
None was both refused and run, no part of a framed message ran, and the quota returned to zero.

**By reading only:** answers that are held across a change of view, the send window's accounts, the cache of look-ups across repairs, a revoked admin's requests that are under way, the circuit breaker, and a client after a salvage or a resume.

**[The argument that a proxy's late call cannot be recognised](../bugs/client-late-single-call-pays-twice.md)** stands, with one gap closed.

## Not tried

A real suspension of a machine, a crowd of clients in separate processes, revocation under load, and thin or distant links.
