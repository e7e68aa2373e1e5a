# The promise check missed the planted bug `bookmark-forgets-ids`, which pays a retry twice

**Status: fixed.**

**How it showed.** The case `planted/bookmark-forgets-ids` must break the promise `once`, and did not.

**Cause.** There are two, of which the second was seen in a recording.

- The case ran `hostile/blackouts`, which makes a checkpoint every two seconds or so. A bookmark follows 0.3 s of *busy* time, and the next checkpoint makes it useless.
  So on a fast machine a restart need not use one.
- Where the bug did take effect, the replicas diverged, and repaired themselves by executing their logs again. The final log then held each id once.
  Clients had been given a second receipt that was not marked as a duplicate, but the checker counted that only as a receipt that the log contradicts.

**Fix.** The case runs the new scenario `promises/restart-from-bookmarks`, in which checkpoints are rare and retries name the ids in a bookmark's open segment.
The unchanged code runs it too. The rule "no retained id is executed twice" now also fails if an id is acknowledged as new at two positions.
On one recording of the planted bug, the rule found nothing before the change, and 1,521 such ids after it.

**Tests.** The planted case, and "a retry is told that it ran as new" in `TestRejectsMutatedHistories`.

**Cost.** None.

**Later.** Once answers [waited for a second replica's hash](protocol-flipped-bit-gives-wrong-receipt.md), the case missed again, at 9c06aae. The replicas had forgotten different ids, so they diverged and repaired
themselves, and no second receipt left. The checker reported the differing states, but not `once`. The case now plants `forgotten-ids-reach-clients`, which is the same bug with that wait removed.
Its scenario, seed and promise are unchanged.
