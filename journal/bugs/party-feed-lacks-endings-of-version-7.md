# A party's log lacks the end of a hold that ended at version 7, if its own legs were spent

**Status: open.** Found by [the model of every read](../every-read-against-a-model.md). It is what remains of [an earlier bug](party-feed-never-ends-a-hold.md).

**How it showed.** Before the upgrade was finalised, a party's leg was captured in full, and the rest of the hold was then voided, posted or expired. The party's last record of that hold says that it is open, also after finalising. `GetHold` has the ending.

**Cause.** A resolve or an expiry of version 7 stores only the legs that remained, and that format is frozen. So nothing in the record names the party's accounts.

**What a fix needs.** A scan for a party would have to look up the hold of each such ending, perhaps in the archive, and would do so for all other clients' holds too. That has not been tried.

**Test.** `TestAPartysLogHasAnEndingOfVersion7` in `internal/testing/readmodel` is expected to fail. The model excuses these records in `lacksSpentLegs`.
