# A Go client fails over to a front that it has learned, but its readers do not

**Status: open.**

**Found by.** An independent check of the clients at a5bef346.

**How it showed.** The one front that a client was given was killed. Transfers went on through another. `ReadLog`, `Statement`, `ReadCut` and `Activity` dialled only the dead front, and `Follow` waited in silence.

**Cause.** Those reads make a second client from `Balancer.Learned`, which leaves out every front.

**Possible fix.** None has been tried. Give a reader the chosen fronts too.

**Test.** `TestAGoClientsReadersUseTheFrontsThatItHasLearned`, in internal/server/front_open_bugs_test.go, is expected to fail.
