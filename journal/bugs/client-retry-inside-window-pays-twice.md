# A Go client's retry that began within the duplicate window paid twice if the network delayed it

**Status: fixed.**

**How it showed.** An application sent an id again, halfway through a window of 6 s. The network stalled until the id had expired. The cluster refused the
attempt as `STALE`, the client sent it again with the horizon from that refusal, and the payee had twice the amount.

**Cause.** The client assumed that a call's ids were new, and so protected only against the call's own attempts. It raised the horizon after a refusal, after a
failover, and when a new client first connected. The gateway did the same for a write that named no horizon. Our checkers let any call account for a second
execution once the id had expired, without asking when the call was sent. Two steps of the simulator's script `old-retry` even expected the second execution.

**Fix.** Every attempt names a horizon from no later than the moment when its call began. A busy client has one from its last response. For a client that is new or has been
quiet, a replica lists its recent horizons with their ages, and the client takes the latest that is older than the call. If that one has expired too, the call fails with
`ErrStale`. The gateway never raises the horizon of operations. Both checkers now fail a second execution whose call was sent within the window, and the simulator
holds every write to a horizon.

**Tests.** `TestARetryWhoseIDExpiresOnTheWayIsNotSentAgain` and its two neighbours in `client/horizon_test.go`, and the script `old-retry`.

**Cost.** A call that waits for longer than the grace period fails, even if its id is new. Before, it could wait for the whole window. The grace is a minute at most, and
is 64 MiB of history at most. In `hostile/late-copies-by-size`, where it is shorter than an election, 10,528 of 1.4 million writes ended as unknown and 865 were refused. Before, 33 ended
as unknown. Both figures are single runs on a busy machine. A replica knows no horizons from before its process started, so it refuses a quiet client's call that is older than that,
if any history has expired. `StreamResponse` has a new field, `past_horizons`.

**Review.** An independent review found that the fix [refused new writes on a sound cluster](client-new-writes-refused-as-stale.md). The Go client's rules held.
A call that outlasts the grace must not run, since nothing shows that its id is new. It ends as unknown, and not as refused, if an attempt got no answer.

**What remains.** The age of a past horizon is measured by the replica's monotonic clock, and the age of the call by the client's. A quiet client's protection is
shortened by any error in their rates. With a replica of an earlier build, the client behaves as before.
