# After `set retain-ids`, one client's fast clock made look-ups of other new UUIDv7s say "id expired"

**Status: fixed.** An independent check of [the fix for forgotten ids from fast clocks](storage-forgotten-id-from-a-fast-clock-looks-absent.md) found it. No release had it.

**How it showed.** One client's clock was ahead by more than history is retained. When the true time reached the dates of its ids, look-ups of other clients' unused ids said "id expired", where they should find nothing.

**Cause.** The second of such an id was put in doubt when its record was thinned. The id's receipt was still kept then, so a look-up would have found that id.

**Fix.** A second is put in doubt only when that receipt is dropped. Until then it waits in a group that belongs to the receipt's file (`internal/execution/statemachine/ahead.go`).
Groups merge as their files do. One waiting set would not do: the first drop would put all its seconds in doubt.

A clock that is ahead by more than `retain-ids`, and so by over a day, still puts its seconds in doubt. Ids of those seconds have really been forgotten.

**Test.** `TestAFastClockPutsNoSecondInDoubtWhileItsReceiptIsKept`, in `internal/execution/statemachine`, fails without the fix.

**Cost.** From cluster version 6, a checkpoint has one set of seconds for each file of receipts that holds ids from a fast clock.
