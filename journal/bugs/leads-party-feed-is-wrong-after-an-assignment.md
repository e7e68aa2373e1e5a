# After an assignment, both owners' running feeds were silently wrong

**Status: fixed.** Found by an independent check that followed up earlier leads.

**How it showed.** The new owner's feed added up to 35 of a balance of 735. The former owner's feed lacked a payment from before the assignment, and never showed that the account had gone.

**Cause.** Each page was filtered by the owners at the moment of its reading, so one feed mixed two views.

**Fix.** A party's page has an `ownership`, a version of its set of accounts, and the next request gives that back. If an account that was opened before the feed's position has changed hands since, the read fails with `REASON_REASSIGNED`. The failure names the accounts, and the position and version with which to resume. `Tail`, the Go and Python clients and the command carry the version themselves. See [the design](../what-a-party-sees.md).

A program that polls `ReadLog`, or resumes from a stored position, must send the version too. Without it each call begins a new feed, and the replica cannot know what the earlier pages held.

**Tests.** `TestAnAssignmentEndsTheFeedsOfBothOwners` and `TestAFeedGoesOnThroughAssignmentsThatChangeNoEarlierPage` in `internal/server`.

**Cost.** A party's feed now ends at an assignment, unless the account was opened in the same batch. Each assignment takes 16 bytes of memory for each party that it concerns.
