# A stolen front's key could grow the table of writers without limit

**Status: fixed.**

**Found by** an independent review of [the trust in fronts](../fronts-have-limited-trust.md).

**How it showed.** With a grant that has a `*`, each invented name added a row to every replica's memory and checkpoint, for good.

**Cause.** We had reasoned that the same key can open accounts without limit. But `max_accounts` bounds those.

**Fix.** A replica refuses a new writer through a front that has brought 262,144 names already. Known writers go on, and so do other fronts. On three replicas, a key that invented names got 262,313 of them in, counting those under way, and then only refusals.
We could have stopped adding rows, and let each record carry its name. But replay takes every name in a record for a new row, so that needs another format.

The key can still read everything, as [a front must](fronts-stolen-key-reads-everything.md) today.

**Test.** `TestAFrontHasRoomForOnlySoManyWriters`.

**Cost.** A front that has honestly served so many names needs a new name of its own. No format changes.
