# The Python and Java clients stay for ever at a front that tells them to use another

**Status: open.**

**Found by.** An independent check of the clients at a5bef346.

**How it showed.** After `fronts remove` of the first of three fronts, every write raised `Denied`. A `fronts allow` that omits the writer does the same.

**Cause.** `AttemptFailed`, in both clients, heeds `try_another` only with `OVERLOADED`. `WRONG_LOG` from one stale front is final too, and the examples for curl and TypeScript share both mistakes.

**Possible fix.** None has been tried. On `DENIED` with `try_another`, and on `WRONG_LOG` without `shared_through`, try every other address first.

**Test.** `TestAThinClientLeavesAFrontThatMayNotSpeakForIt`, in clients/open_thin_bugs_test.go, is expected to fail. It needs `clients/run`.
