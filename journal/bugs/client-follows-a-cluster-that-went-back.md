# A client went on writing to a cluster that lacked what the client had already seen

**Status: fixed.**

**How it showed.** Former members restarted an old log under the same log id. Clients of the real cluster failed over to them, and spent the same money again.

**Cause.** A client checked only the log's id.

**Fix.** The Go client keeps the highest position that it has seen, and the position and time of its latest receipt or record. It sends them on each new connection, until a request that
carried them has succeeded. The replica checks them before it submits or reads anything (`internal/front/api/seen.go`). If it has not executed that far, it first makes a linearizable read, so a replica that is only
late refuses nothing. The time exposes an old log that other clients have since made longer. After a refusal the client tries the other replicas, and fails with `ErrWrongLog` once all have refused, or at its deadline.
A stock client sets `after`: see [the API](../../docs/api.md#a-cluster-that-has-gone-back).

**Tests.** `client/seen_test.go`, and `TestAfterKeepsAWriteOutOfAClusterThatWentBack`.

**Cost.** The first requests after a failover read one record, and wait for a read index if the new replica is behind the client. So does one request for each page, if a client both tails and writes, and
so may a write with `after`. If an operator resumes a cluster that has lost writes, the clients that saw those writes refuse it until they are restarted. `StreamRequest` has a new field, `seen`.

**Review.** An independent review restored every disk of a real cluster from a copy. The client refused it, also once it had grown longer, and accepted sound restarts.
A second review found that [one replica's wrong position](client-wrong-position-refuses-a-sound-cluster.md) could make the client refuse a sound cluster, and that [the checks were not shared fairly](ports-checks-of-seen-records-are-not-shared.md). Both are fixed.

**What remains.** A client cannot refuse on evidence that it does not have. A new client, and each run of the command line, accepts any cluster with the right log id. Once the record has expired, and for
`after`, only the position is compared.
