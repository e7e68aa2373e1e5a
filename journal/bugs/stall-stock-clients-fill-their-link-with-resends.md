# Stock gRPC clients that move to another site fill the link with resends, and then never get an answer in time

**Status: partly fixed.**

**How it showed.** In one run of `retry-storm` with `load.stock_grpc=true`, the south's replica lost its primary for 8 s after the surge. From then on the south got 150 receipts a second
where it offered 2,000, until the run ended 100 s later. That replica also stayed behind, and gave no final log.

**Cause.** The replica answered `NOT_READY`, so its clients moved to other sites, as they should. Their 8,000 sessions each resend after a second. An attempt takes 315 bytes, and a link carries
1.25 MB/s, which is enough for 4,000 sessions. A cancelled request can't be taken out of a socket, so the queue in the clients' sockets grew for ever, and every answer came after its caller had given up.
Admission control saw nothing wrong, since it answered each request promptly. The south's replica shared that full link with dozens of connections, and so could not keep up either.

A partition of that replica for 1.5 s during the backlog reproduced the stall. There 62 connections kept the link to the east full, and their sockets held 60 MB after two minutes.
With 60,000 sessions and a partition of 4 s, the south stalled again, and in one run of two more replicas lost their primary and the whole cluster stopped. The Go client, which limits its calls in progress, met every target after the shorter partition.

Our tests missed this because the scenario's stock clients usually stay with their own site's replica, and the simulator has no HTTP/2.

**Fix.** The HTTP/2 server backs off on such a client's behalf (`h2.backlogGuard`). When a client cancels calls that have been answered, the server measures the client's queue with an empty `SETTINGS` frame.
If that queue exceeds half a second and most calls are cancelled late, the server allows no new streams until the queue has drained, and for a random time more. The connections on a link then take turns.
With 60,000 sessions and a partition of 4 s, the scenario met all its targets in six runs of six. Without the fix it stalled in both of two runs.
Freezing a site and then the primary for 4 s each, at 30,000 writes a second on wide links, paused no connection.

**Tests.** `TestAClientWhoseCallsExpireInItsOwnQueueIsPausedUntilThatHasDrained` fails without the fix. `TestAClientIsNotPausedForCancellationsOrAQueueAlone` guards other clients.

**Cost.** A connection from grpc-go whose calls mostly expire in its own queue is paused for up to 4 s after that queue has drained, or for up to 16 s if the queue keeps returning. A client that cancels no answered call sees no change.
A queue that would have drained by itself is paused too. After a cut of 2.5 s, clients that used half of their link were all served again after 6.5 s, and not 5 s.
After 2.5 s with 35% of packets lost, one connection of eight stayed paused for 3 s.

**Review.** An independent review found that the fix, which at first paused every library, harmed clients built on Go's `net/http`. When a connection allows no streams, `net/http` dials another for each
waiting call. The handshakes filled the link, so more connections were paused. Eight clients used about 85% of a link, which was cut for 2.5 s. Without the fix they recovered in 10 s.
With it they had dialled 500 times after 30 s, and still got a fifth of their answers. Now only a connection whose first request names grpc-go in its `user-agent` is paused.
`TestAClientThatMayDialRatherThanWaitIsNeverPaused` fails without that. In the same setting grpc-go, at 90% of its link, recovered in 10 s with the pauses and in 28 s without.
A cut of 2.5 s on a wide link, in one direction or both, paused nobody. Node and curl wait properly while they may open no stream, but were not tried on a full link.

**A second attempt.** The random pause was replaced by a congestion window on streams. A drained connection was allowed one stream, then one more for each prompt acknowledgement of `SETTINGS`, and half as many after a late one.
In the marked test, 204 and 185 of 3,200 writes got a receipt, against 202 and 149 with the pauses. The link was full for all 15 s in each run, on a busy machine. The window was not kept.
The likely reason is that both act too late. The sessions resend about five seconds' worth of the link every second, and the server learns of that only from cancellations that wait in the same queue.
Only a low limit from a connection's start could prevent that backlog, and it would slow every healthy client's first burst. That was not built.

**What remains.**

- Recovery takes longer than the 5 s that is promised. In the runs above, the south's backlog lasted until about 12 s after the partition had ended.
- The pauses suffice if the resends are up to about twice what the link carries, but not at four times. `TestStockClientsThatResendAtOnceDrainTheirBacklogOverAThinLink` shows that, and is expected to fail.
  With half its connections, the backlog now drains in about 10 s, where three quarters of it were left after 45 s.
- Clients that have moved stay in the other site, and each further move costs a TLS handshake and begins without a pause. In one of two runs with shorter pauses, the cluster recovered, and then stopped altogether
  after the scenario's follower had died. Replicas were losing their primary in turn, as without the fix. That run was not traced further, and longer pauses may not prevent it.
- Other libraries and HTTP/1 are never paused, so nothing stops their resends from filling a link.
- A proxy built on `net/http` that passes on grpc-go's `user-agent` would be paused, and would dial as above, if its own link to the replica were full. That was not tried.
