# The Go client has a data race when it learns of fronts

**Status: open.**

**Found by.** An independent check of the clients at a5bef346.

**How it showed.** With `UseFronts`, the race detector reported it within 70 s while clients came and went. No wrong result was seen. At worst, a dial gets the wrong head start.

**Cause.** `dialFirstReady` reads `keepSpare` without the lock, and `discoverFronts` writes it.

**Possible fix.** None has been tried. Read the field in `runDialer`, under the lock.

**Test.** `TestLearningOfFrontsDoesNotRaceWithADial`, in client/internal/balancer, is expected to fail. It needs `GOFLAGS=-race`.
