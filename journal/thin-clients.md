# The clients for Python and Java keep one batch in flight

**Status: current.**

## The problem

A study of a new user needed 48 lines of Python for TLS, failover, ids, retries and errors, and the schema did not compile in Java.
The aim was five lines for a payment, and 20,000 transfers a second from one process.

## The decisions

None of the rejected options was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| The collision of `memo` and `memo_bytes` in Java | Rename the second to `memo_data`, with its JSON name, and let the server take the old key | A second schema for Java: reflection would still serve the first. Renaming `memo`: far more programs use it. |
| The call | `Submit` | The batch stream: its packed format and checksums would be written twice more. |
| Batches in flight | One, so writes keep their order, and a slow cluster slows the client | Several: they would need a concurrency limit, as in the Go client. A write may now wait for two round trips. |
| A batch that is refused for good | Send its halves apart | Checking operations in the client: that repeats the server's rules, and cannot foresee a role or a full disk. |
| Failover | A new channel to the next address | A channel for each address: grpcio's backoff then needs `wait_for_ready`, with which a dead replica costs a whole attempt. |
| A decline | An exception | A receipt, as in Go: a forgotten check would pass for a payment. |
| `Failure` | Read field 3 of the status as an unknown field | grpcio-status and Google's common protos: two dependencies for one field. |

## The rate

`clients/run -run - -bench . -benchtime 3x -count 3`: three replicas and one client on 18 cores, with TLS. Each transfer is a call of its own, 5,000 may await their receipts, and all pay one account.

| Client | Transfers a second, in three runs |
|---|---|
| Python | 36,800, 40,600 and 41,000 |
| Java | 122,500, 126,700 and 128,200 |
| Go | 380,000, 421,000 and 437,000 |

Neither was profiled. At a round trip of 100 ms, one batch of 4,096 in flight allows 40,000 a second.

## What the tests found

- Just after a restore, a replica knew its log's id but not that log's predecessor. It gave the feed a final `WRONG_LOG` with no position to rewind to. Such a replica now answers a reader with `NOT_READY`.
- Debian's Netty lacks ALPN, and offers TLS 1.3 only if asked. So the client names that protocol, and `build-offline` loads the binding to OpenSSL.

## Through fronts, under faults

In one run, Python sent 400,000 transfers and Java a million, through three fronts. Four times a front and a replica were killed, and once a disk was wiped. The bucket took 100 ms, and failed one request in twenty.
Both balances were exact. So were those of a restore, after a `backup` of 43 s and an `archive verify`.

## What is left

`shared_through` was given only to a reader of the previous log, until [that was mended](bugs/clients-second-restore-gives-no-rewind.md).
