# Fronts hold the connections, and relay calls in batches

**Status: current.**

## The problem

With 40,000 sessions on the voters, a wipe made 8,000 of them shake hands at once, and the worst second's p99 was 1.3 to 8.3 s.
A prototype put stateless processes before the replicas, and kept it under 100 ms in twelve runs of fifteen. The prototype served neither history nor pages,
trusted a front with any name and with the admin's rights, and cut the list of revocations at 65 KB.

## The seam

The port's `Backend` had 29 methods, one of which took a callback. A front implements `api.Upstream` instead: `Submit`, `Read` and `Page`, and a few cached values.
Everything above that seam is the replica's own code.

- **One verb, `VERB_RELAY`, carries a list of calls,** each with its caller, its deadline and its checksum. A replica answers each call separately,
  and fails the batch only if no call succeeded and another replica might do better. The prototype coded refusals as false receipts, and lost their messages.
- **A page is a request of the batch stream, run on a session of the caller's own.** So a replica has no second copy of the rules for pages.
  A reverse proxy for the paged calls was considered. It would have had no failover, no check for a cluster that has gone back, and no way to serve the batch stream.
- **The Go client carries the batches.** A front's own connection pool would answer calls one by one, but would repeat the client's failure detector and hedging.
