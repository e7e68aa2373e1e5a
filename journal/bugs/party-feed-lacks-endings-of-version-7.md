# A party's log lacks the end of a hold that ended at version 7, if its own legs were spent

**Status: open.** It is fixed while the replica retains the hold. Found by [the model of every read](../every-read-against-a-model.md). It is what remains of [an earlier bug](party-feed-never-ends-a-hold.md).

**How it showed.** Before the upgrade was finalised, a party's leg was captured in full, and the rest of the hold was then voided, posted or expired. The party's last record of that hold says that it is open, also after finalising. `GetHold` has the ending.

**Cause.** A resolve or an expiry of version 7 stores only the legs that remained, and that format is frozen. So nothing in the record names the party's accounts.

**Fix.** A party's scan looks up the hold of each ending from before version 8, and takes the legs from there. The timeline says where version 8 began. No record shows whether its hold was ever adjusted, so the scan asks about all other clients' holds too.

**What remains.** The hold's record may have expired. Without an archive, nothing then names the party's accounts, so no fix is possible. With one, each of those endings would need a search of the archive, which can take seconds. That was not built.

**Tests.** `TestAPartysLogHasAnEndingOfVersion7` in `internal/testing/readmodel`. The model demands these records until history expires, and then excuses them in `mayLack`. `TestAPartysLogHasAnEndingOfVersion7AfterItsHoldHasExpired` is expected to fail.

**Cost.** In `BenchmarkPartyFeed` a third of the records are posts of others' holds. On a very busy machine a party's scan took 4.0 and 6.7 µs a record at version 7, against 0.19 and 0.28 at version 8, which looks nothing up.
A page makes at most about 5,000 look-ups. Transfers, feeds of one account, and other roles pay nothing.
