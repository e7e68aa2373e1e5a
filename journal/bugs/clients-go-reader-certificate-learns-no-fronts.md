# A Go client with the read role learns of no other front

**Status: open.**

**Found by.** An independent check of the clients at a5bef346.

**How it showed.** A reader was given one of three fronts, which then stopped. Every read failed, although the two others served that certificate.

**Cause.** `frontsToTell` announces only the fronts that may write for the caller's name, although every front serves every reader.

**Possible fix.** None has been tried. Tell the read role of every front that has an address.

**Test.** `TestAGoClientWithTheReadRoleLearnsOfOtherFronts`, in internal/server/front_open_bugs_test.go, is expected to fail.
