# The advice for "id expired" led to a second payment if the id had been forgotten

**Status: fixed.**

**How it showed.** An independent check paid with `after` at cluster version 4, let the record expire, upgraded, and turned the archive on. A retry got "id expired".
The error and the manual both said to look the id up, and to pay with a new id if nothing was found. Nothing was found.

**Cause.** "Id expired" has two causes, and the advice held for only one. The archive settles an id that is dated in a closed second.
A write whose `after` is too old gets the same answer, but its id is forgotten, and a look-up of a forgotten id never reaches the archive. `retain_ids` forgets ids too.

**Fix.** The error for `after` now warns that a look-up proves nothing, and the manual says how to tell the two causes apart. The archive has no index of such ids, but the look-up [has since stopped calling them absent](storage-look-up-calls-a-forgotten-id-absent.md).

**Test.** A look-up now answers "id in doubt" itself: `TestALookupsAfterRulesOutForgottenIDs` in `internal/front/api`.

**Cost.** None.
