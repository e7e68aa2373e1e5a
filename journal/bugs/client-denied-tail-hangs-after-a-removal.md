# A `Tail` that every replica denied hung for ever if one of its addresses was dead

**Status: fixed.**

**How it showed.** A replica was removed and switched off, and a reader's certificate was then revoked. Its `Tail` never returned.

**Cause.** An error counted as permanent only once every address that the client had ever known had given it.

**Fix.** Retired addresses are left out. A client cannot always know that an address is retired, so `Tail` also ends when every replica that answers has rejected it for the client's timeout.

**Test.** `TestTailEndsWhenEveryReplicaThatAnswersRejectsIt`.

**Cost.** If a client's addresses include one of another cluster, and none of its own cluster's replicas answers for that long, `Tail` ends with an error where it used to wait.
