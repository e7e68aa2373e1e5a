# On full links, a lagging replica held a newly arrived client's writes until their outcomes were unknown

**Status: fixed.** Found by a study of capacity, in which a million writes ended unknown.

**How it showed.** Under an overload of the links, the clients of one site got no response to most of their writes for seconds, and again whenever they moved.

**Cause.** Both followers behind a full link lag by `max_follower_lag`, and their clients move between them. A client that has just arrived says what it has seen, and the replica waits until it has executed that far.
The wait ignored the request's timeout, and ended after 1.2 s. With no refusal to slow it, the client sent that replica all of its load meanwhile.

**Fix.** The check takes at most half of the timeout. A replica that knows that its reads are late refuses at once.

**Test.** `TestAReplicaThatIsBehindItsCallerRefusesBeforeTheDeadline`, in `internal/front/api`, and the scenario `overload-of-links`. [The measurements](../overload-on-full-links-and-in-batches.md) are in the journal.

**Cost.** A request whose check needs over half of its timeout is refused, and the client sends it again.
